# 10. A readout that alone can't reach an owner stays cut off from its groups

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** With one readout's link to one of three nodes cut, a third of its puts fail for as long as the cut lasts, and those events stay incomplete.

**Cause.** A put goes only to its group's owner, and a group moves only if most of its readouts complain. Moving it for one readout would let one bad link steer the cluster, and two readouts with different cuts could never both be served.

**What is left.** No fix was tried. It needs a follower that passes puts on to the owner, with the credit and the shedding of late batches that now go by link.

**Tests.** `UnreachableOwnerScenarioTest.oneReadoutWithABadLinkHasItsPutsSaved`, marked as expected to fail.
