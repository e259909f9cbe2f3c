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

## The last resort

A buffer full of half-built events marked the oldest only while no event was claimed, so one hung filter kept it full. Ignoring claims
would mark a further quarter as soon as workers had taken the first. So claims hold it off only until no event has been finished or
become ready for the run's `--full-after` time.
