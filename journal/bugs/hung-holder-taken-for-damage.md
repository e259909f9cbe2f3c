# Intact fragments on a hung disk are called damaged

Status: fixed

**Found by** the repair tester, a model. It came with [the fix for a sick voter](sick-voter-stalls-repair.md), and is in no release.

**How it shows.** Of three nodes, one is down while 1,500 events are saved. The other two restart. Then the reads of one hang, the other's disk is emptied, and the absent node returns.
No copy is damaged, yet reads get `DAMAGED`. The status names events "of which no copy can be read", says how to delete them, and no longer counts the group as short of a copy.
All are served once the disk answers. Before that fix, reads got `NO_MAJORITY`, as [promised](../../docs/promises.md#answers), and the status said to stop no other node.

**Cause,** from reading. `PayloadHolders.findLostPayloads` leaves the emptied voter out, and counts the hung one as silent. So the owner alone decides that all that it has yet to fetch is lost, and the log marks it.
The holder applies the mark, which [turns its copies into damaged ones](restart-drops-the-last-copy.md), and denies having them.

**Fix.** While a voter is silent, those that are gone for good count with it. So at least half of the voters must say that they lack a payload before it is marked.

**Cost.** With one voter of three gone and another hung, a fragment that really is unreadable [holds up the repair](hung-voter-holds-up-a-repair.md) until the hung one answers or is given up.

**Test.** `LostPayloadScenarioTest.intactCopiesOnAHungDiskAreNotCalledDamaged`.
