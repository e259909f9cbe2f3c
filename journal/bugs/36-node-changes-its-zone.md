# 36. A node that restarts in another zone leaves two copies in one zone

Status: fixed

**Found by** the testers of the operator's tools and of replication, both models. No replica moved, and the status and `cluster wait` found nothing wrong.
The loss of that zone then stopped 13 of 40 groups, and 200 of 4,000 saved fragments were gone after salvage.

**Cause.** Zones were checked only when a member was chosen.

**Fix.** Every plan replaces a member whose zone an earlier member has. The status names such groups and `cluster wait` waits for them, also when there are too few zones
to mend them. A node that leaves a zone which is out is no longer out.

Refusing the node was rejected: the machine really is in the other rack, and its data may be needed.

**Cost.** The copies that move.

**Tests.** `PlannerTest.copiesThatComeToShareAZoneAreMovedApart`, `NodeCommandsTest.theWaitLastsWhileTwoCopiesShareAZone` and `DiagnosisTest.copiesThatShareAZoneAreNamed`.
