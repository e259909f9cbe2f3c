# 67. When host names swap addresses, links stay on the wrong nodes

Status: fixed

**Found by** the field tester, a model.

**How it showed.** Nodes restarted on each other's IP addresses. Those that kept running dialled by their old look-ups, and reached the wrong nodes. Groups stayed short of a copy, and a running gateway saved next to nothing.

**Cause.** The links were healthy, so nobody dialled again. A node dropped packets for another in silence, and a client took "the owner is buf1", heard on its link to buf1, for that node naming itself.

**Fix.** A node counts only packets that are meant for it, so a link to the wrong one [stalls and is dialled again](65-dead-data-links.md).
A client names the address that it dialled, once on each link. If the map has that for another node, the node says so and the client hangs up. Addresses that the map doesn't have are aliases, and pass.
A client also dials again every 5 s where it has reached another cluster.

**Cost.** A byte a call. Recovery waits for the JVM's cached look-up, which lasts 30 s.

**Tests.** `SickNodeScenarioTest.nodesFindEachOtherAfterTwoNamesHaveLedToTheWrongHosts` and `aClientHangsUpOnANodeThatItReachedUnderAnothersName`.
