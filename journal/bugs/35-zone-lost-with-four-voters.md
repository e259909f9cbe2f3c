# 35. A zone that is lost while a group has four voters stops it for good

Status: fixed

**Found by** the tester of the operator's tools, a model, during a drain, and by the one who followed up leads during an add and a repair. Groups, or the controller,
stayed stopped with all nodes up, and salvage said "nothing to salvage".

**Causes.** A move within a zone went through four voters, two in that zone, of which three made a majority. And salvage and the status counted the map's voters,
which only an owner can correct.

**Fix of the first.** A move is now Raft's joint consensus of the old and the new voters, called a swap. For {A1, B, C} to {A2, B, C}, that adds one quorum to those of four
plain voters: {B, C}. So every rule that still asks for three of four stays safe, and only elections, commits and the check for a quorum had to learn of it.

| Option | Verdict |
|---|---|
| Remove first, then promote | Two voters, which any one failure stops |
| Change both in one entry | {A1, B} and {A2, C} are disjoint majorities |
| Go through a fourth zone | There often is none |
| **Joint consensus** | Two more fields in a membership, so disk format 5 |

A swap ends by removing either of its two voters. It is taken back if the new one dies. My first form had no other way out, and seed 70 stuck on that: a third voter
died, and the controller gave its place to the leaver. Such a swap now ends with both.

**Fix of the second.** Every replica reports its log's members. `GroupLogs` says whether some survivor could win an election, and salvage, the status, `declare-lost`,
`zone out` and the end of a drain go by that. That settles the lead that `declare-lost` went by stale members. Followers' members never enter the map.

The heir's own check counted any voter that ran, even one without a replica, and could refuse for ever. Salvage now tells it which nodes can't vote. A group that waits
after a reboot can be salvaged by name.

**Cost.** Reports grow by about 60 bytes for each replica that follows. Outside a swap, a commit does one more comparison.

**Tests.** `ZoneLossScenarioTest`, `LossesTest`, `SalvageScenarioTest.nodesThatRunButCannotVoteDoNotHoldSalvageUp`, `DiagnosisTest.aMajorityIsJudgedByTheLogsAndNotByTheMap`,
`PlannerTest.aNodeIsDeclaredLostByItsGroupsLogsAndNotByTheMap` and `DrainCommandTest`.
