# After a burst of small fragments, a node can go on shedding events while it idles

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** a model, in [tracing why `small` is not `ok`](../measurements/heavy-readout.md#the-causes).

**How it shows.** Three nodes and their load shared four crowded cores, with fragments of 128 bytes. After a burst a node got no put for up to 6 s, and shed every event. On 16 cores nearly every put was refused for 6 to 15 s, at a third of the burst's rate. No saved put was lost.

**Cause.** Known only in part. A node sheds by what it is owed, and it counts a fragment as owed for seconds from when it hears of it, however near its deadline that is. So it keeps time free for fragments that their readouts have given up.
Lists of held fragments are also dear, in the node and probably in the clients.

**Tried.** `70a74bafa` ended the debt at the deadline. Real nodes still idled in two runs, so it was taken back.

**Test.** `AdmissionTest.whatIsPastItsDeadlineIsOwedNoLonger` is expected to fail, and passes with that change. So it shows only the known part. The rest has no test but `workloads/small.json`.
