# Two readouts that skipped events wait at different groups, and completable events are given up

Status: fixed

**Found by** the tester of the fixes for a full buffer, a model. It is what remains of [the same with one readout](readout-that-skipped-goes-unseen.md), and the code before that fix has it too.

**How it showed.** Three nodes of 128M, default settings, no fault, and four readouts that put in order.

1. The first fills the buffer with fragments of 2 KB.
2. The second, with 16 KB, takes the first reserve.
3. The others start 7 s later, at events 3,100 and 3,200. Each sends one fragment until it is saved.

After 30 s, over 2,000 events that nobody had skipped were marked `SPACE`, in 2 of 2 trials. None was in two trials in which both started at 3,200.

**Cause.** Saved fragments show a readout's reach to all groups of a node, but refused ones (`Waits`) only to the group that refuses them. An event is abandoned once all the readouts that it lacks have passed it,
and each of the two groups knows of only one. So no readout counts as held up, and the last resort takes the oldest quarter.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). The buffer stops, and the status names the span that each has skipped.

**Test.** `StoppedBufferScenarioTest.orThoseThatLateOnesSkipped`.
