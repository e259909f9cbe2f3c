# Results that nobody takes can use up the last room for other runs' results

Status: limit

**Found by** reasoning, in [the design](../room-for-results.md).

**What it takes.** Half-built events have taken a node into its last reserve. In that state, runs give results to a stage that is not held, and has no workers. Two such runs, or one that was alone in its group, can borrow all of a stage's reserve.
Other runs' results then wait until those workers come, or anything is deleted or discarded. Nothing is lost.

**Why no fix exists.** An absent worker can't be told from one that is about to claim, and it has nothing to claim until a result is accepted. So each run must get its first result in, or a full buffer would not drain.
For that never to be at another's expense, each group would have to set aside 17 KiB for each stage of 2,048 runs. That is 1.7 GB a stage on a node whose whole capacity may be 128M.
