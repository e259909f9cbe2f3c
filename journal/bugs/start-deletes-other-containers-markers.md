# A start deletes the markers of nodes in other containers

Status: fixed

**Found by** the operator's tester, a model, in the code.

**How it showed.** Three nodes in mount namespaces shared `/dev/shm`, which held 300 old markers, and had their data at one path. One restart deleted the other two's markers.
After a plain restart beside a dead node, every put then got `NO_MAJORITY` until an operator would act.

**Cause.** From 256 markers on, a start deleted all whose path held no data, or was its own. But a path means something else in each container.

**Fix.** A path now only protects a marker. A running node holds a lock on its marker, and each start touches those that are locked.
Of the markers that neither protects, the 256 most recently used stay. A lock alone would not do, as the marker matters just when its node is down.

**Where it ends.** A node in another container [loses its marker](stopped-container-loses-its-marker.md) if 256 other identities come and go while it is stopped. Its next start then counts as a reboot, which costs no data. Nodes of 0.7.0 hold no lock, and sweep by the old rule.

**Cost.** One open file. Each start opens every marker.

**Tests.** `MarkerFilesTest.aNodeInAnotherContainerKeepsItsMarkerWhileItRunsAndOverARestart`. The bound in `litterIsBoundedAndAMarkerWhoseDataExistsStays` now counts the two protected markers apart.
