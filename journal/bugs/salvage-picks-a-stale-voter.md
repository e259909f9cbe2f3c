# Salvage picks a stale voter, and destroys events that a running learner holds

Status: fixed

**Found by** the core tester, a model.

**How it showed.** During a drain one voter was down for a few seconds, in which 900 events were saved. The two other voters' disks died. The learner had room, the newest log and all 900, but under half of the older payload.
Salvage chose the voter, listed nothing as `LACKING`, and exited 0. All 900 were gone.

**Cause.** [An earlier fix](salvage-chose-an-empty-learner.md) weighed bytes against each other, at a time when an heir couldn't fetch. Sizes don't tell whether the older log has missed a put.

**Fix.** That rule is gone. Each replica reports an index after which its log has no put. The newest log gives way only if its node is full, it lacks payloads, and another log of the same term reaches that index and lacks less.
The tester's steps now keep all 4,300 fragments on real processes.

**Rejected.** Letting every full learner give way: it may have filled up by fetching, after the puts that the voter missed.

**Cost.** If a full heir may have a put that the others lack, the group is [refused, and the operator chooses](salvage-into-a-full-heir.md). A replica that has restarted or taken a state assumes a put at that point.
A report grows by 8 bytes a replica, and applying an entry sets a flag and a counter.

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `LossesTest.aLearnerWithRoomInheritsHoweverLittleItHasFetched` and `aFullNodeKeepsItsNewerLogHoweverMuchItLacks`.
