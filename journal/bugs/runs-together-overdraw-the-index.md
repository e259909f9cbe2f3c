# The late readouts of many runs take every node's heap

Status: fixed

**Found by** the core's tester, a model. It came with the fix of [47](47-completing-fragments-refused.md), and is in no release.

**How it showed.** Half-built events of 32 runs with 4,096 subdetectors filled the index, and a second readout of each run sent earlier events. All nodes ran out of heap, and did so again at every start.

**Cause.** With no heap left, four events could still begin for each run in each group. Nothing bounded the sum, and such events were exempt from the credit that paces new ones between two surveys.

**Fix.** A node lends no heap once its held events are a 32nd of the index beyond their room (`Reserve.EXHAUSTED`). Lent events need credit like any others, so with no heap left a group begins one at a time.

**Cost.** With a full index a late readout gets on more slowly. If events that can't be built hold all of that 32nd, other late readouts get no loan, and half-built events are given up after `--full-after`, as in 0.8.0.

**Test.** `ManyBorrowersScenarioTest`.
