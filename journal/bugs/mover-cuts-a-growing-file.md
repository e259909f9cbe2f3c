# `--move-to` keeps only the start of a file that is being copied in

Status: fixed

**Found by** a [tester of 0.10](../measurements/tests-of-0.10.md), a model, before the release.

**How it showed.** A slow copy into the archive's folder had written 3,000 of 22,140 bytes. The mover copied those, found them equal and removed the file. The rest went to a file without a name, and both commands succeeded.

**Cause.** It took every `.h5` file for whole, which only an archiver's rename ensures.

**Fix.** It moves only files whose CRCs all match. A first fix checked only the length, which [was not enough](mover-takes-a-half-filled-file.md).

A link from the first folder into the second also made each pass move every file one level deeper. Such files now stay.

**Tests.** `MovingFilesTest.aFileThatIsStillBeingCopiedInStaysUntilItIsWhole` and `filesThatALinkShowsAgainStayWhereTheyWereMovedTo`.
