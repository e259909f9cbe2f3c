# A mover files runs under a link's name

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With a link `latest`, none of eight files arrived at the path that its manifest gave.

**Cause.** A copy was named by the first path that led to its file.

**Fix.** Of all such paths, the mover takes the one that matches the file's run and stream.

**Test.** `MovingFilesTest.aFileArrivesUnderItsOwnPathWhateverLinksLeadToIt`.
