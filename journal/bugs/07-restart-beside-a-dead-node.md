# 7. A restart beside a dead node stopped their groups for 60 s

Status: fixed

**Found** by a model that listed the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Of three nodes one was dead, and another restarted. Two were up, but nothing was saved for a minute. Now every group saves again after 2 s.

**Cause.** A node couldn't tell a restart from a restored disk, so it always waited for every other voter.

**Fix.** A [marker](../../server/rollback.md#the-marker) in `/dev/shm` shows that the file is the one last written, and then no replica waits. It is named by the node's id, not by
the folder, so a moved folder keeps it, and a copy that runs elsewhere on the machine spoils it for the original. The systemd unit leaves `/dev/shm` writable, so
a node has the same marker under the unit and by hand. That follows from the unit's settings: it was not run under systemd.

**What went wrong on the way.** The wait had hidden that nodes which restart together are up at different times. Without it, the quickest won others' groups. A
restarted replica now leaves the first election to the preferred owner for 3 s, where a new one gives it 1.5 s.

**Cost.** 4 KB of shared memory for each node. After a reboot there is no marker, and the wait has no end of its own ([bug 4](04-rollback-and-a-late-witness.md)).

**Tests.** `RestartScenarioTest.processesRestartBesideADeadNodeWithoutAWait`, `MaintenanceIT`, `MarkerFilesTest`.
