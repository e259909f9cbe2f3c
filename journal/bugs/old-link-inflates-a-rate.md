# A node whose uplink was still slow could pass for recovered

Status: fixed

**Found by** the simulator, when [a change to resignations](slow-uplink-keeps-groups-beside-a-dead-node.md) altered a test's timing.

**How it showed.** Three seconds after it had resigned, a node whose links carried 4 kB a second was measured at 13. It got two groups back, and stalled them for another 2.5 s.

**Cause.** A node that resigns drops its congested links, and dials anew. What was already on its way still arrives. The receiver took both links' packets for one's, so each seemed to have taken only the time since the other's last.

**Fix.** A packet that is older than one already heard doesn't count toward the rate.

**Test.** `SlowUplinkScenarioTest.aNodeThatHasJustRecoveredHelpsToReplaceTheNext`.
