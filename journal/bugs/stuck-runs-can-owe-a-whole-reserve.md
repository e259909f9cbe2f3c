# Results that nobody takes can use up the last room for other runs' results

Status: open

Harm: stall

Meanwhile: start the missing workers, or hold their stage. Deleting or discarding anything ends it too.

**Found by** reasoning, in [the design](../room-for-results.md). It was taken for a limit, until a tester, a model, found the gap in the proof.

**How it shows.** Half-built events have taken a node to its last reserve. Runs then give results to a stage that is not held, and has no workers. Two such runs, or one that was alone in its group, can borrow all of a stage's reserve. Other runs' results then wait. Nothing is lost.

**Cause.** An absent worker can't be told from one that is about to claim, so each run must get its first result in. But a group has one reserve for each stage, which all its runs share.

The simulator also met it with no half-built event: seed 336, at `636ccb28`.

**Tried.** In `ebb67d83` each run with events in a group had its own part of the reserve, which its first event there paid for. Eight stuck runs then all got a result in.
A part takes 36 KB of disk for each stage and replica, so 2,048 tiny runs would take 1.7 GB, and the parts were bounded at eight.
It was taken back, as it stopped a buffer that 0.15.0 had filled with half-built events of eight runs with four stages: the new parts took the last reserve. A tester, a model, showed that on real nodes.

**What is left to try.** The same, with a start that enlarges an older file by its new parts. Or one part for each run and node, which its groups would borrow in turn, as they do for grants.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForEachRunsFirstResult`, which is expected to fail.

At `50fe1f84`, four of 2,200 seeds fail with a run that stays beside two stuck ones: 701187, 701246, 702054 and 702305. They look like this bug, and were not traced.
