# An owner that gets no large packets keeps its groups

Status: open

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** Every packet over 1,500 bytes to one of three nodes was dropped, as at a switch port without jumbo frames. A third of the puts ended `UNKNOWN` for as long as that lasted.

**Cause,** as read in the code. Its peers count it as sick, but their acknowledgements are small and its own links work, so it never steps down. Workers' small calls get through, and count as clients that reach it.

**What is left.** Peers could tell a node that it is sick to them. That has not been tried yet.

**Tests.** `SickNodeScenarioTest.anOwnerThatGetsNoLargePacketsGivesUpItsGroups` is expected to fail.
