# An owner that gets no large packets keeps its groups

Status: fixed

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** Every packet over 1,500 bytes to one of three nodes was dropped, as at a switch port without jumbo frames. A third of the puts ended `UNKNOWN` for as long as that lasted.

**Cause.** Its peers counted it as sick, but their acknowledgements are small and its own links work, so it never stepped down. Workers' small calls got through, and counted as clients that reach it.

**Fix.** Each packet tells its receiver whether the sender's data link to it has stalled. A node that hears this from one neighbour asks all of them for a large probe each second, since most may send it nothing large.
If more than half then say so, it is *deaf*. It calls itself slow, so that no group returns to it, and hands each of its groups to a follower that isn't slow.

**Why a handover.** Stepping down would let nodes that are all deaf depose each other. A handover needs a better member, and without one nothing changes. A deaf node may still be elected, and then hands over again.

**Cost.** Two bytes in each packet between nodes, whose protocol changes. While a data link is stalled, its receiver gets 10 KB a second from each neighbour.

**Tests.** In `SickNodeScenarioTest`: `anOwnerThatGetsNoLargePacketsGivesUpItsGroups`, `aNodeThatGetsNoLargePacketsOwnsNothingWhileThatLasts` with 3, 5 and 12 nodes, and `nodesThatAllGetNoLargePacketsHandNoGroupAround`.
The first put more than its disks hold, so it got `FULL` once the bug was gone. It now deletes as it goes, and still fails without the fix.
