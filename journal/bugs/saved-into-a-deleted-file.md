# Nodes answer `SAVED` after their data was deleted under them

Status: fixed

**Found by** the site tester, a model.

**How it showed.** With the folders of all three nodes removed, 100 of 100 further puts were saved.

**Cause.** An open file takes writes and syncs without a name.

**Fix.** Each sync [checks that a restart would find the file](../decisions/file-in-place.md), and the node stops if not.

**Tests.** `AnchoredFileTest`, and `NodeTest.aNodeWhoseDataIsDeletedSavesNothingMoreAndKeepsItForARescue`.
