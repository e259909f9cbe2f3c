# A mover files runs under a link's name

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With a link `latest`, none of eight files arrived at the path that its manifest gave.

**Cause.** A copy was named by the first path that led to its file.

**Fix.** Of all such paths, the mover takes the one that matches the file's run and stream.

**What that missed.** A file that came after the walk had passed its run's folder was listed only through the link. That still failed one trial in three. The mover now also tries the path that the file's run and stream give, whether it was listed or not.

**Tests.** `MovingFilesTest.aFileArrivesUnderItsOwnPathWhateverLinksLeadToIt` and `soDoesOneThatOnlyALinkLedTo`.
