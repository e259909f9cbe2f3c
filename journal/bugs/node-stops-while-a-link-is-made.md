# A busy node stops while its folder is given a link

Status: fixed

**Found by** a [tester of 0.10](../measurements/tests-of-0.10.md), a model, before the release.

**How it showed.** `mv d e; ln -s e d` stopped a node for good, though a restart would have found its file a millisecond later. On all machines at once, that stops the cluster. 0.9.1 ran on.

**Cause.** [The check after each sync](../decisions/file-in-place.md) failed at its first look.

**Fix.** Unless the file was deleted, the sync waits 5 s for its path. Nothing is acknowledged meanwhile.

**Test.** `AnchoredFileTest.aSyncWaitsForALinkToItsRenamedFolder`.
