# An owner offers its group, for ever, to a member that won't stand

Status: fixed

**Found by** the simulator, on `db5e9e5e`, at seeds 8060282 and 8061486, and on `5c8a8f5e` at seeds 9005932 and 9015260.

**How it showed.** Beside a node whose data links carried nothing out, a move never ended: its swap had the owner as the leaver. Every 3 s the group also took no puts for a third of a second.
A zone could not be taken out either.

**Cause.** Such a node keeps up as a follower, and rightly doesn't stand for election. An owner that had to leave asked the first member of the target that kept up, whatever its health,
and learnt nothing when that failed. In the same way a group was offered back to a preferred owner whose data reached most of its neighbours, but not this group.

**Fix.** An owner counts the failed handovers to each member, and asks those with the fewest first. A member that is slow, or says that its data doesn't reach the owner, is asked last by one that must leave,
and not at all by any other. Lending a group for load, or because clients can't reach its owner, goes by the same rule.

**Wrong guess.** That the controller places replicas on such a node, from which no peer can fetch. It does, and those moves end.

**Cost.** None.

**Tests.** `SuccessorScenarioTest`.
