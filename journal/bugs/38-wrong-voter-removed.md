# 38. Draining in two zones removes the wrong voter

Status: fixed

**Found by** the tester of the operator's tools and the one who followed up leads, both models. With A1 and B1 draining, {A1, B1, C} became {A1, A2, C}.
The loss of zone a then stopped 18 of 48 groups, even after `zone out a` had said that it might be stopped.

**Cause.** The owner promoted whichever learner was filled, and removed whichever leaver could be spared.

**Fix.** `MemberChange` pairs a learner with the leaver of its own zone, and [swaps](35-zone-lost-with-four-voters.md) the two. No step gives a zone a second vote, so what `zone out`
has checked stays true while replicas move. A group that an older version left with four voters first removes the leaver that shares a zone.

An owner also changes no members while a voter has a newer map. With an older one it could take a voter that it didn't know for a replaced one.

My first form never took a node for replaced while it had been heard in the last second. A wiped node's new identity was then promoted beside its old one, which
`MembershipScenarioTest` caught.

**Cost.** A group makes its moves one after another. A working voter's move waits while another voter is down, until that one's replacement is filled.

**Test.** `ZoneLossScenarioTest.drainsInTwoZonesNeverLeaveOneZoneTheMajority`.
