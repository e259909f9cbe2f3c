# A damaged disk gives up the first of two histories

Status: fixed

**Found by** listing the paths that empty a disk, and shown in the simulator.

**How it showed.** A disk is rolled back, and the only node that knew better is given up. That node returns, and keeps the group's first history.
Before an operator has dumped it, it restarts on a damaged or unreadable checkpoint. It then rejoins empty, and the fragments that only it had are lost.

**Cause.** Both histories are of one generation, so the owner's word passes for the whole disk. A replica learns that it has diverged by comparing logs, which an untrusted node doesn't do, and it didn't store the finding.

**Fix.** The superblocks store the finding, and an untrusted node that reads it keeps its disk. The status names the node. After a restart the finding stands until the replicas have compared again.
The manifest would not do, as it may be what is damaged. Nor would comparing the disk with the owners' forks: a damaged log doesn't show how far it had come, so a power cut with one bad disk would take an operator.

**That only narrowed it.** A disk that was damaged before it had ever compared [still rejoined empty](untrusted-disk-is-emptied-unread.md).

**Test.** `RestartScenarioTest.laterWitnessKeepsItsHistoryThroughAReadError`, and the case after it.
