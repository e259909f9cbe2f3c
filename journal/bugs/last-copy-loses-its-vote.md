# A silent node with the last intact copy loses its vote

Status: fixed

**Found by** the simulator: seed 10045984 on `6b5710cd`.

**How it showed.** `SAVED_ONCE_ACKNOWLEDGED` failed, as no voter's disk held a saved payload. Two nodes had it. One was cut off 2 ms after the put, and the other's copy rotted before the third had fetched it.
A node that joined then took the silent one's vote.

**Cause.** The repair does this [on purpose](sick-voter-stalls-repair.md), or one unreadable payload would leave all others of its group short of a copy. The silent node stays as a learner, and keeps its replica.
The simulator's rule counts only voters, and the scenarios of that fix switch the rule off.

**What it costs.** Nothing was lost. With the rule off for that key, the seed passes, and a worker reads the fragment whole once the node is heard again.

**Why it stayed.** The design and the rule disagree. The rule could count a learner's copy, but only if no learner can be dropped with the last one. Scenarios show that for several cases, and nobody has proved it. So the rule was left as strict as it is.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). The node still loses its vote. The simulator now counts its copy, but only once faults have left no voter an intact one, and it fails if that learner is then dropped or discards the copy. A planted bug shows that it does. That is a check on each seed, and no proof.

**Test.** `LostPayloadScenarioTest.theLastIntactCopyStaysWithAMember`.

The test first left an intact copy in the voters' caches, and relied on their scrubs finding the rot together. Once they were 26 ms apart, one fetched from the other's cache, both were mended, and the silent node was rightly dropped. Larger events now push that copy out of the caches. `theLastIntactDiskIsDroppedOnlyIfACacheHasMendedTheOthers` keeps the first case.
