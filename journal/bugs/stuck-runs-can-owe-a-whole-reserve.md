# Results of eight runs that nobody takes can use up the last room for other runs' results

Status: open

Harm: stall

Meanwhile: start the missing workers, or hold their stage. Deleting or discarding anything ends it too.

**Found by** reasoning, in [the design](../room-for-results.md). It was taken for a limit, until a tester, a model, found the gap in the proof.

**How it shows.** A node has only its last reserve left. Eight runs then give large results to a stage that is not held, and has no workers, or seven if one was alone in its group at first. They borrow all of that stage's reserve, and other runs' results wait. Nothing is lost.

**Cause.** An absent worker can't be told from one that is about to claim, so each run must get its first result in. But a group keeps room for only eight.

**Tried.** Each run that has events in a group now has its own part of the reserve, which its first event there pays for. That ended [the stop by one or two runs](two-runs-owe-a-whole-reserve.md).
A part takes 36 KB of disk for each stage and replica. So with no bound, 2,048 runs with one event in each of a node's 24 groups would take 1.7 GB, and a small node that holds next to nothing would refuse puts. An existing file could have to grow by as much as it opens.

**What is left to try.** One part for each run and node, which its groups would borrow in turn, as they do for grants.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForEachRunsFirstResult`, which is expected to fail.
