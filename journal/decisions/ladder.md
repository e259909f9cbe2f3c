# The ladder of priorities

**Problem.** Up to 0.16.0, workers that had yielded to puts for 5 to 7 s were owed 1.25 times the puts' bytes, and a search narrowed the put window until they got them. Claims took the oldest events, which in a backlog have left memory and cost 40% more.
So one delay made every later event dear, and the debt turned that into refused puts. At twice their capacity, three nodes saved 45% of it whole, with the buffer under half full.

**Decision.** [Workers are owed nothing](../../docs/flow-control.md#the-ladder), and a node without time to spare serves what is in its memory. The debt, its five constants and the window's search are gone. One constant is new: the load of 700 ms at which claims from memory stop.

| Choice | Why |
|---|---|
| An event is fresh if its first payload is in memory, and not in the oldest quarter of it | The oldest would leave while their claim commits. Counting segments back from the newest is wrong, since memory keeps those that workers will want for longer |
| A cursor in each list marks what has been passed over | A backlog is walked once, and runs, stages and head starts still order the fresh events |
| Each set of wanted events gets its oldest once a second | With one such turn for the node, archivers or another stage could take them all |
| A node with time to spare offers its backlog's true age | Otherwise workers would not go to the oldest backlog even on an idle cluster |
| Reads without a token stand on the lower rung | On the upper one, a scan no longer yielded to a stalled disk |
| A full node serves the oldest first | Those free whole segments |

## What it gives

**Alone, nothing was shown.** On fifteen machines, the ladder without loans still collapsed, and saved fewer whole events than 0.16.0: [100,000 against 144,000](intake.md#fifteen-machines). That build still had the roll call of readouts.
It was not taken out of the whole, so its share in the intake's gain is unknown.

Beside the intake, a late farm's backlog on 340 nodes drained at 1.53 times the input, where 0.16.0 had reached 1.0.

## What it costs

- In a lasting overload the buffer fills, and [then splits events](../bugs/full-buffer-in-an-overload-splits-events.md). In `OverloadModel` at twice the capacity, 820 events/s finish while there is room, where 2,100 did.
- Passed-over events wait long. On 340 nodes the slowest 1% waited 47 s for their claim, after a farm that began 20 s late.
- A backlog that is older than 45 s gets its late copies above puts. On fifteen overloaded machines, one node fetched about 12 MB/s, repairs included, beside 5 to 15 MB/s of puts.
