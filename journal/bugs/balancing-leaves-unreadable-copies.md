# Balancing destroys an only copy that is unreadable for a minute

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](passing-read-error-loses-data.md).

**How it showed.** A cluster of one replica had a read error that lasted over 60 s, and a node joined. The groups that moved to it lost their unreadable fragments for good, though the error then passed.

**Cause.** After 60 s the owner called such a payload lost, so that a drain can end. That let every move through, also those that nothing needs.

**Fix.** An only voter that isn't draining promotes no learner that lacks what it lacks (`MemberChange`). The controller calls that move off, and balancing chooses other groups.
It calls it off only once both lack the same amount, as the learner may have fetched a copy before the error began.

**Cost.** With one replica, a group with a damaged fragment isn't balanced until the error passes or the event is deleted. The rule has since been [widened](drain-leaves-unreadable-copies.md) to drains, and to any number of replicas.

**Tests.** `PassingReadErrorScenarioTest.balancingLeavesAnOnlyReplicaThatItCannotRead` and `aMoveThatNoDrainNeedsAnyLongerIsCalledOff`.
