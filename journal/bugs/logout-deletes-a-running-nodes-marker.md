# A logout makes a running node's next restart count as a reboot

Status: fixed

**Found by** the auditor of the manual's promises, a model.

**How it showed.** One page promised that a restart beside a dead node needs no operator. Another said that logind deletes an ordinary user's markers at logout, after which such a restart stops the groups that they share.

**Cause.** The node went on storing into the deleted file.

**Fix.** Once a second it looks for the file, and if that is gone puts a copy there, in one step.

**A marker that goes while its node is stopped** is [a limit](restart-without-a-marker.md).

**Test.** `MarkerFilesTest.aRunningNodeMakesItsMarkerAgainAfterALogout`.
