# In a full index, loans in other groups keep the lowest event out

Status: fixed

**Found by** a tester of the fixes, a model, as a lead. The fixer of [the same within one group](higher-loans-keep-the-lowest-out.md) showed it on real nodes.

**How it showed.** Half-built events of two runs with 4,096 subdetectors fill the index of three nodes with default heaps. In each run one readout sends 1,600 earlier events again, and another completes them in order.
After 7 events the lowest can't begin, and after `--full-after` half-built ones are marked `SPACE`. One such run gets through.

**Cause.** Each group lends to four events of each run, and doesn't know that a lower one waits in another group. Together they reach [the node's bound](runs-together-overdraw-the-index.md), about 150 such events,
and none of them is completed before the lowest.

**What failed.** One loan in place of four passed the test, and two runs on real nodes. Eight runs lost events as before. It wasn't kept: by the rules, a single abandoned or kept event would then end a group's loans.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Events that aren't covered get none of the last reserve. A readout that offers one fragment at a time [can still wait](one-by-one-readout-stops-a-full-buffer.md), but loses nothing.

**Test.** `FullIndexScenarioTest.theLowestEventGetsRoom`.
