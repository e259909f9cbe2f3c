# Results that nobody takes can use up the last room for other runs' results

Status: open

Harm: stall

Meanwhile: start the missing workers, or hold their stage. Deleting or discarding anything ends it too.

**Found by** reasoning, in [the design](../room-for-results.md). It was taken for a limit, until a tester, a model, found the gap in the proof.

**How it shows.** Half-built events have taken a node to its last reserve. Runs then give results to a stage that is not held, and has no workers. Two such runs, or one that was alone in its group, can borrow all of a stage's reserve. Other runs' results then wait. Nothing is lost.

**Cause.** An absent worker can't be told from one that is about to claim, so each run must get its first result in. But a group has one reserve for each stage, which all its runs share.

**Not tried.** Each run could have its own. That can't be set aside for all 2,048 runs that may be open, as the old proof said, but `run open` could be refused once the next doesn't fit. It would take 17 KiB for each run, stage and replica.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForEachRunsFirstResult`, which is expected to fail.
