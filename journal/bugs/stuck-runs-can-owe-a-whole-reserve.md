# Results that nobody takes can use up the last room for other runs' results

Status: open

Harm: stall

Meanwhile: start the missing workers, or hold their stage. Deleting or discarding anything ends it too.

**Found by** reasoning, in [the design](../decisions/room-for-results.md). It was taken for a limit, until a tester, a model, found the gap in the proof.

**How it shows.** Half-built events have taken a node to its last reserve, or whole events have filled its heap. Runs then give results to a stage that is not held, and has no workers. Each such run borrows half of what is left of a stage's reserve, or one result if that is more. So two with the largest results can borrow all of it, as can about seven with results of 200 bytes, or one that was alone in its group. Other runs' results then wait. Nothing is lost.

**Cause.** An absent worker can't be told from one that is about to claim, so each run must get its first result in. But a group has one reserve for each stage, which all its runs share.

**In the simulator,** about one seed in 1,000 met it with no half-built event, until 0.18.0. At `d9a82e90` those are 701187, 701246, 702054, 702305, 710042, 710974, 711457 and 712931. All eight were traced, and are alike:

1. The index may take only 79 to 181 KB of heap, which fills while the disks have room.
2. A sixty-fourth of that is left above the last reserve, and a group's backlog may take a twelfth of the sixty-fourth. No result fits, so all must borrow.
3. Two or three stuck runs are older than the one that should drain. Together they borrow the whole reserve.
4. The last run's verdicts are refused from then on.

At `413a240f`, 19 of about 20,000 fresh seeds ended with the same complaint. Those were not traced.
At `2e935baf`, seed 336 was traced, and is like the eight: its index may take 156 KB, and two stuck runs owe 1,696 of a reserve's 2,048 bytes.

By arithmetic, a real node with the least default heap and 24 groups gets there with results of 16 KiB and about seven stuck runs, if small events have filled its heap. That was not run.

**Why seeds no longer meet it.** They met it with two or three runs only by their scale. The least default heap gives the index 205 MiB. With 24 groups, the largest result is a 514th of a group's part, and with 40 a 308th.
Step 2 leaves a backlog a 256th of that part, which holds one or two such results. With three replicas, a seed's largest was a 6th to a 150th, so none fitted.

Two things changed. Each run could borrow half of the whole reserve, so two took all of it, however small their results. Now [it leaves as much as it takes](../decisions/room-for-results.md).
And a seed with a tiny index draws results of at most a quarter of the reserve beside two stuck runs that aren't held, and an eighth beside three. With three replicas, that eighth is a 23rd to a 530th of a group's part, so about as large as on a real node, or larger.
That step alone, on tiny indexes, failed in 9 of 60 seeds before, and in none of 150 after. So trace any seed that says "beside Plan[...]".

**Tried.** In `ebb67d83` each run with events in a group had its own part of the reserve, which its first event there paid for. Eight stuck runs then all got a result in.
A part takes 36 KB of disk for each stage and replica, so 2,048 tiny runs would take 1.7 GB, and the parts were bounded at eight.
It was taken back, as it stopped a buffer that 0.15.0 had filled with half-built events of eight runs with four stages: the new parts took the last reserve. A tester, a model, showed that on real nodes.

Two smaller changes were rejected on paper. A run's first result could take free disk when only the heap is short. But the heap has no reserve for results, so thousands of runs could exhaust it, and two of those seeds are already past what voters allow. Bounded at eight runs, it would cure those seeds and hardly help a real node.
Or a stage could borrow from another's reserve, which only takes more stuck runs, and ends the proof that a buffer drains from its last stage.

**What is left to try.** The same, with a start that enlarges an older file by its new parts. Or one part for each run and node, which its groups would borrow in turn, as they do for grants.

A part for every run, booked by its first event, would end it. But 2,048 runs would then take the 1.7 GB above, and a full buffer of an earlier release has paid for none. Lending only while the later stages have workers was also weighed. A run whose last filter deletes everything needs no archiver, and would count as stuck. Neither was built.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForEachRunsFirstResult`, which is expected to fail. `soItDoesWithSmallResultsInAFullIndex` shows what was mended.
