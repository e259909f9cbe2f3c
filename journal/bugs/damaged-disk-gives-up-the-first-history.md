# A damaged disk gives up the first of two histories

Status: open

**Found by** listing the paths that empty a disk, and shown in the simulator.

**How it shows.** A disk is rolled back, and the only node that knew better is given up. That node returns, and keeps the group's first history.
Before an operator has dumped it, it restarts on a damaged or unreadable checkpoint. It then rejoins empty, and the fragments that only it had are lost.

**Cause.** Both histories are of one generation, so the owner's word passes for the whole disk. A replica learns that it has diverged by comparing logs, which an untrusted node doesn't do, and it doesn't store the finding.

**Why it stays.** It takes a third fault, while the status already asks for a choice between the histories. A fix would store the divergence in the manifest, for `StoredGroups.mayHoldMoreThan` to read.
Until then, dump such a node before you start it again.

**Test.** `RestartScenarioTest.laterWitnessKeepsItsHistoryThroughAReadError` is expected to fail. The case before it is the control.
