# After a node's outage, two dead nodes could stop a group and its stand-in together

Status: fixed

**Found by** the tester of placement, a model.

**How it showed.** One of seven nodes was down until it had been repaired, and returned. The pairs of nodes that stop two of a slot's groups went from 0 to 4 of 21. Killing such a pair refused every new range of those slots.

**Cause.** `Assignment.partnersTooClose` only ranks the moves that are made anyway. No move is made to part them again.

**Fix.** Once all else is settled, the controller exchanges members between groups until partners are apart again (`Parting`). It tries chains of up to four exchanges, and makes only one that leaves fewer pairs too close, so the moves end.
It does so from seven nodes up, or eleven with five replicas, and only among nodes with ample room. It is a search, and may miss a solution.

**What failed.** Chains in which each exchange had to clear its group left a pair after 12 of 45 repairs on seven and eight nodes. With any exchange that does no harm, none is left.
Exchanges between an open run's groups and later ones were undone by the balancer without end, so they now stay within a tier.

**Cost.** On seven nodes, more replicas move after a repair. A search that finds nothing takes the controller about 0.1 s, once for each map.

**Tests.** `JudgeChoiceTest.fewNodesPartASlotsGroupsAgainAfterEachRepair`, and `StoppedPartnerScenarioTest.norDoTheyOnceEachNodeHasBeenAwayInTurn`.
