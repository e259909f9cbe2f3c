# 2. A node that loses half its CPU stalls a burst

Status: open

**Found by** an audit of the known limits, in the record of [runs on 30 machines](../relief.md).

**How it showed.** The longest puts took 2.4 and 4.1 s.

**Cause.** Relief comes late, and the nodes that could take groups are at their cap. The rules that were tried are in [relief.md](../relief.md); none helped on machines.

**What is left.** Only work on speed could end it, and none was tried for this release.

**Tests.** `StallScenarioTest.nodesThatLoseHalfTheirCpuDoNotStallABurst`, marked as expected to fail. Three of nine simulated nodes are slowed, as eight of 30 were.
The longest put takes 1.3 to 1.8 s in four runs, against 0.6 s. With one slowed node it took 0.8 s.
