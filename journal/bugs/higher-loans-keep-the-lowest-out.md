# In a full index, higher events took the loans that the lowest needed

Status: fixed

The loans and the last resort that this tells of [were replaced](../decisions/full-buffer.md) in 0.10.0, and what it leaves open went with them.

**Found by** a tester of the fixes, a model.

**How it showed.** Half-built events of 4,096 subdetectors filled the index of three real nodes. One readout sent 1,600 earlier events again, and another completed them in order.
After 47 to 192 of them the lowest couldn't begin, and hundreds were marked `SPACE`.

**Cause.** With no heap left, four events of a run may begin in each group. A place that came free went to whichever event was sent next, and a writer's resends start anywhere.

**Fix.** Lower events that wait count as if they had their places. One that has been sent for 2 s doesn't count higher debtors (`Front.mayOverdraw`). The real nodes then built 660 events in 78 s, and gave up none.

**Cost.** Readouts that send in falling order can have more than four loans in a group, up to [the node's bound](runs-together-overdraw-the-index.md). A new event in a full index costs a look at the lower ones, until four are counted.

**Later.** [Loans in other groups](loans-in-other-groups-keep-the-lowest-out.md) could do the same. Loans and the last resort are gone since [a full buffer gives nothing up](../decisions/full-buffer.md).

**Test.** Today, `FullIndexScenarioTest.theLowestEventGetsRoom`.
