# Results that nobody takes can use up the last room for other runs' results

Status: open

Harm: stall

Meanwhile: start the missing workers, or hold their stage. Deleting or discarding anything ends it too.

**Found by** reasoning, in [the design](../decisions/room-for-results.md). It was taken for a limit, until a tester, a model, found the gap in the proof.

**How it shows.** Half-built events have taken a node to its last reserve, or whole events have filled its heap. Runs then give results to a stage that is not held, and has no workers. Two such runs, or one that was alone in its group, can borrow all of a stage's reserve. Other runs' results then wait. Nothing is lost.

**Cause.** An absent worker can't be told from one that is about to claim, so each run must get its first result in. But a group has one reserve for each stage, which all its runs share.

**In the simulator,** about one seed in 1,000 meets it with no half-built event. At `d9a82e90` those are 701187, 701246, 702054, 702305, 710042, 710974, 711457 and 712931. All eight were traced, and are alike:

1. The index may take only 79 to 181 KB of heap, which fills while the disks have room.
2. A sixty-fourth of that is left above the last reserve, and a group's backlog may take a twelfth of the sixty-fourth. No result fits, so all must borrow.
3. Two or three stuck runs are older than the one that should drain. Together they borrow the whole reserve.
4. The last run's verdicts are refused from then on.

At `413a240f`, 19 of about 20,000 fresh seeds ended with the same complaint. Those were not traced.
At `2e935baf`, seed 336 was traced, and is like the eight: its index may take 156 KB, and two stuck runs owe 1,696 of a reserve's 2,048 bytes.

A seed that meets it says "beside Plan[...], with an index of N bytes, a run stays at". It is this bug only with `stuckRuns` of 2 or 3, and an index under about 200 KB. Any other needs tracing.

By arithmetic, a real node with the least default heap and 24 groups gets there with results of 16 KiB and about seven stuck runs, if small events have filled its heap. That was not run.

**Tried.** In `ebb67d83` each run with events in a group had its own part of the reserve, which its first event there paid for. Eight stuck runs then all got a result in.
A part takes 36 KB of disk for each stage and replica, so 2,048 tiny runs would take 1.7 GB, and the parts were bounded at eight.
It was taken back, as it stopped a buffer that 0.15.0 had filled with half-built events of eight runs with four stages: the new parts took the last reserve. A tester, a model, showed that on real nodes.

Two smaller changes were rejected on paper. A run's first result could take free disk when only the heap is short. But the heap has no reserve for results, so thousands of runs could exhaust it, and two of those seeds are already past what voters allow. Bounded at eight runs, it would cure those seeds and hardly help a real node.
Or a stage could borrow from another's reserve, which only takes more stuck runs, and ends the proof that a buffer drains from its last stage.

**What is left to try.** The same, with a start that enlarges an older file by its new parts. Or one part for each run and node, which its groups would borrow in turn, as they do for grants.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForEachRunsFirstResult`, which is expected to fail.
