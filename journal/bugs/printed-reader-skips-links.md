# The printed reader skips linked folders

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** It gave 100 of 200 events, and no error.

**Cause.** Python's `rglob` follows no links.

**Fix.** The reader follows each once, and fails at one that leads nowhere.

**Test.** `ArchiveFolderTest.thePrintedReaderFollowsLinksOnceAndMissesAnAbsentFolder`.
