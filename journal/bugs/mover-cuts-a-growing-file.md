# `--move-to` keeps only the start of a file that is being copied in

Status: fixed

**Found by** a [tester of 0.10](../tests-of-0.10.md), a model, before the release.

**How it showed.** A slow copy into the archive's folder had written 3,000 of 22,140 bytes. The mover copied those, found them equal and removed the file. The rest went to a file without a name, and both commands succeeded.

**Cause.** It took every `.h5` file for whole, which only an archiver's rename ensures.

**Fix.** It moves only archive files that are as long as their header says. Checking every CRC would also keep back damaged and SZIP files, so it doesn't. A tool that sets a file's length first and fills it later can still outwit it.

A link from the first folder into the second also made each pass move every file one level deeper. Such files now stay.

**Tests.** `MovingFilesTest.aFileThatIsStillBeingCopiedInStaysUntilItIsWhole` and `filesThatALinkShowsAgainStayWhereTheyWereMovedTo`.
