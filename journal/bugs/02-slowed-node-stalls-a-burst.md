# 2. A node that loses half its CPU stalls a burst

Status: open

Harm: stall

**Found by** an audit of the known limits, in the record of [runs on 30 machines](../decisions/relief.md).

**How it showed.** The longest puts took 2.4 and 4.1 s.

**Cause.** Relief comes late, and the nodes that could take groups are at their cap. The rules that were tried are in [relief.md](../decisions/relief.md); none helped on machines.

**What is left.** The cap is gone, and [a starved node is relieved at once](../decisions/fitness.md). One at half speed is still fit, and lends a group each 0.4 s. The test's longest put takes 0.85, 1.22 or 1.34 s, by which nodes are slowed. It was 1.9 s, and its limit is 0.9.

Since 0.17.0 [nothing is lent](../decisions/ownership-stays-put.md). Only stand-ins relieve such a node. Since [they go by its speed](../decisions/work-follows-speed.md), the longest puts take 1.3 to 1.5 s in place of 1.9 to 2.4. Without stand-ins they take 1.8 to 1.9.

**Tests.** `StallScenarioTest.nodesThatLoseHalfTheirCpuDoNotStallABurst`, marked as expected to fail. Three of nine simulated nodes are slowed, as eight of 30 were.
