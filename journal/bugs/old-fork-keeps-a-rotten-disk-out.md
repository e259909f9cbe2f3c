# Once a group has given up a witness, a disk that later rots badly needs an operator

Status: open

Harm: stall

Meanwhile: Dump the node and empty its folder, as the status says. Until then its groups may be short of a copy. Nothing is lost.

**Found by** the tester of the last check, a model. The simulator had [met it before](simulated-operator-leaves-an-unreadable-disk.md).

**How it shows.** After a power cut, one disk was declared lost, and the cluster became whole again. Later another disk lost both its manifests. That node stayed out, though it had been a current voter since. Without the earlier loss it rejoins empty. One run with five replicas met the same after a power cut of all, with no declaration.

At `413a240f`, the seeds 734321 and 737181 also end with a disk that is kept beside old forks. They were not traced further.
At `a0c91769`, seed 9122171 ends so, with "space doesn't come back". Its node couldn't read its checkpoint as it started, and two groups list forks. The simulated operator leaves the disk alone, since it later finds it readable and without groups. Why the two readings differ is unknown.

**Cause.** Owners list every fork in their history. A node that [can't read its replica](damaged-manifest-hides-a-disk.md) must take it that it has what such a fork left out. Nothing notes that it caught up after the fork.

**What was weighed.** Nothing was built. An owner could leave out the forks that it knows the node to have passed, but a new owner, or a group that has replaced the node, doesn't know that. A wrong guess there empties the only copy.

**Test.** `RestartScenarioTest.soDoesOneWhoseGroupGaveUpAnotherWitnessLongAgo` is expected to fail.
