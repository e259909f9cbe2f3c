# A floor under the retry window

**The problem.** A deleted event of 40 fragments keeps 800 bytes of heap and 608 of checkpoint for its retry window. Past a limit the
oldest were forgotten, however young. On nodes of 128M the five minutes shrank to 4 s, and the repeat of a delete that had worked got
`STALE_TOKEN`, which tells a worker to discard its result.

| Option | Why, or why not |
|---|---|
| Always keep five minutes | 3.1 GB of heap at 13,000 events/s |
| Shrink freely, and only correct the answer | A client retries for seconds, so every failover could lose answers |
| **Shrink to 15 s, then hold back new events** | 156 MB at 13,000 events/s. A node of 2G had a heap of 320M, and now has 512M |

Past the window a delete or keep gets `FINISHED`. A resent release or renewal could only be recognised by storing every past token, so the
client ends it in `UNKNOWN` if it is stale after a send in doubt.

**Measured** on three nodes of one busy machine, with events of 1,000 subdetectors, whose index equals 15 events of 40. Nodes of 2G took
the index of 14,600 such events a second with no refusal; the load could go no faster. Nodes of 128M took about 3,300, and refused the rest.

**A failure on the way.** The first version wedged the 128M nodes for good. A burst was admitted into room that its checkpoint then took.
With the reserve spent no entry could be written, not even the one that forgets. New events now leave room for the next checkpoint, and
deleted events that are already written don't count against that reserve. The simulator missed it, and so did a scenario written for it;
`RetryWindowTest` shows it with batches of 100 events.

## A short window holds in full

The audit got `FINISHED` 35 s into a window of 60 s. Nodes of 128M kept 8 MB of deleted events, which is 22,000 small ones, and a farm had just finished 50,000.
The nodes were nearly empty, and the run had asked for less than the default, but every window over 15 s gave way alike.

| Option | Why, or why not |
|---|---|
| Refuse new events sooner than shorten any window | The default would cap a node of 2G at 1,400 events/s of 40 fragments. A refused fragment is lost physics; `FINISHED` for a finished event loses nothing |
| Make the default 15 s, and keep every window | A retry after a minute would get `FINISHED` on an idle cluster, and clients that send the old default would meet that cap |
| A larger share, or smaller records | Moves the point at which the window shrinks. Of 800 bytes, 480 are the lengths and hashes themselves |
| Let deleted events use all free room | They would still be forgotten as soon as the buffer fills, and every busy node's collector would carry them |
| **Keep a window under 5 minutes in full** | Whoever needs an exact window gets one, and the default caps no rate. The wait for room is never longer than that window |

Only the last was built; the figures are computed. Its wart is that 4 minutes promise more than 5. Deleted events beyond their share already counted
as used, so the busy signal and the refusals needed no change.

Four rounds of the audit's `CHURN`, with its window of 60 s no longer excused, got 695 early `FINISHED` before. Now they get none, and 1.2 million of 7.2 million puts get `FULL`.

## The last resort

A buffer full of half-built events marked the oldest only while no event was claimed, so one hung filter kept it full. Ignoring claims
would mark a further quarter as soon as workers had taken the first. So claims hold it off only until no event has been finished or
become ready for the run's `--full-after` time.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

The window begins when the delete is sent. Deleted events have a share of each node: a quarter of its index memory, or a sixteenth of its capacity if that is less.
They also borrow free room, until the node is half full. That doesn't show in its fill level.

| `--retry-window` | Always holds for | Once deleted events need more room |
|---|---|---|
| Any that you give | all of it | New events wait for room |
| The default, of 5 minutes | 15 s | The oldest are forgotten early, so that the window doesn't cap the rate |
