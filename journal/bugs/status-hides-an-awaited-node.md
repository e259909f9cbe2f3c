# The status doesn't name the node that a stopped group awaits

Status: fixed

**Found by** the simulator, seeds 8040905, 8042365 and 8048299 on 9e758a8b.

**How it showed.** Of five replicas one was dead, one had rebooted, and one got no entries. The group stood still, and the status called it owned and offered no command.

**Cause.** The rebooted replica waits for the dead one, as it must. The half-dead one still votes, so the other two won election after election, and committed nothing. Each reported itself as the owner, and the status names awaited nodes only for groups without one.

**Fix.** A replica reports itself as the owner only once it has committed an entry of its term.

**A wrong guess.** Seeds 8042830, 8044057, 8050019 and 8050779 looked the same, but there the status did name the node: a member with the longest log, whose entries reached nobody. The simulator's operator [didn't act on it](../measurements/changed-fault-tests.md).

**Cost.** A new owner shows in reports one commit later.

**Tests.** `BesideASickNodeScenarioTest.theStatusNamesTheDeadNodeThatARebootedOneAwaitsThoughOwnersAreElected`. Not shown on real processes.
