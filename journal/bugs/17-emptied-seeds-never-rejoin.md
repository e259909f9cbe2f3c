# 17. Emptied seeds never rejoin, and lead no client to the cluster

Status: fixed

**Found by** the simulator, at seed 34846, which was then changed to avoid the case. The operator's tester, a model, found its larger form.

**How it showed.** The seeds were one rack, which lost its disks. Started on empty folders, they stayed in no cluster for good. Every group stayed at two copies, and new clients were told that the cluster was down.

**Cause.** An empty node asks only its seeds.

**Fix.** The controller's owner invites its own seeds every 2 s. An empty node that has the same seeds then asks it too. The seeds must be the same so that a machine which is put to another use isn't taken back, and only the controller
invites so that the remains of a former cluster can't. The simulator no longer gives its clients a member's address.

**Tests.** `EmptiedSeedsScenarioTest`.
