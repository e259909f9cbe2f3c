# `node drain` exits with 0 for a stopped or lost node whose folder has the only copies of events

Status: open

Harm: misleading

Meanwhile: Dump a node that missed a salvage, or that the status names for another history, before you empty its folder. The drain's answer names each disk that it hasn't seen.

**Found by** the operator's tester, by reading, and shown by the tester of suspected losses, both models.

**How it shows.** In one case a node had another history, after a machine was restored with its memory, and the operator stopped it. In the other it had missed a salvage, and the operator declared it lost. The drain then succeeded, though the folder had saved events that the cluster lacked. The drain itself removes none of them.

**Cause.** Only a running node can say what its disk has. [The drain fails](drain-calls-a-shut-out-node-empty.md) for a silent one only after a salvage, and only until it is declared lost.

**What was done.** The answer no longer calls such a disk empty. A script that goes by the exit code is still misled.

**What was weighed.** Failing for every silent node would fail the plain drain of a dead one. Failing for a lost one would fail each later drain of its server, for good. The map would have to note which disks are owed a dump, as it does for nodes that are shut out.

**Test.** `DrainCommandTest.aDrainFailsBesideAStoppedNodeThatMayHaveAnotherHistory` is expected to fail.
