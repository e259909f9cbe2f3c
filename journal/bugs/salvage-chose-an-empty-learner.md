# Salvage chose an empty learner over a voter that had every fragment

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** In a buffer that was 90% full, a repair stalled for room, and then a second disk died. The learner's log was one entry longer than the surviving voter's, so it became the group, with no payload at all.
1,810 of 45,600 saved fragments were dropped, and the voter that had them discarded its replica.

**Cause.** The newest log always won, since a replica can fetch payloads from other survivors. A learner without room can't.

**Fix.** A voter whose log has the learner's joining wins over it, if the payload that it is ahead by is more than the learner's later entries can be worth: all that the learner has, or nothing if it is full. Replicas now report what they store.

**What failed.** At first a full learner's later entries counted as all that it had. The tester's script then lost 354 fragments, to a learner that had three quarters and five more claims.

**Rejected.** Choosing by stored bytes alone: a voter that has long been down holds many events that were finished since. Preferring any whole replica: a minute into a stop, a few late copies make the newest one not whole.

**What it can't do.** The heir is still one replica. What only the learner's last entries had is lost, as the command warns.

**Replaced** by [a rule that loses no put](salvage-picks-a-stale-voter.md).

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `FullHeirScenarioTest.anHeirServesWhatItCannotStore`.
