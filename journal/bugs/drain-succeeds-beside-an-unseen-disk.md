# `node drain` exits with 0 for a stopped or lost node whose folder has the only copies of events

Status: fixed

**Found by** the operator's tester, by reading, and shown by the tester of suspected losses, both models.

**How it shows.** In one case a node had another history, after a machine was restored with its memory, and the operator stopped it. In the other it had missed a salvage, and the operator declared it lost. The drain then succeeded, though the folder had saved events that the cluster lacked. The drain itself removes none of them.

**Cause.** Only a running node can say what its disk has. [The drain fails](drain-calls-a-shut-out-node-empty.md) for a silent one only after a salvage, and only until it is declared lost.

**Fix.** The command fails for every named address that doesn't report, lost or not, unless `--accept-unseen` names it. That replaces the rule for salvaged clusters, and the exception for lost nodes. The replicas move regardless. With `--json`, the answer lists those disks as `unseen`, whether it fails or not.

**What was weighed.** At first the answer only named the disk, which left scripts misled. A note in the map of the disks that are owed a dump would spare the plain drain of a dead node, but would miss a node with another history that never returned.

**Cost.** Each drain of a server with a stopped or lost node needs the option. For one that is stopped and not lost, the command first waits 15 s for a report.

**Tests.** `DrainCommandTest.aDrainFailsBesideAStoppedNodeThatMayHaveAnotherHistory`, the test after it, and `NodeCommandsTest.aDrainOfAStoppedNodeNamesItsDiskAndFailsUntilThatIsAccepted`.
