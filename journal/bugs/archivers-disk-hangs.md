# An archiver whose disk hangs keeps its events from healthy archivers

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** With one archiver's fsync held, a healthy one got none of 1,000 kept events in 150 s. The first logged nothing, passed its health check, and ignored SIGTERM.

**Cause.** A file had no time limit, and the client went on renewing its claims.

**Fix.** A file hangs once it has taken two leases, and a second for each 4 MiB. The archiver then logs that, fails its health check, releases all its events, and claims none until the file has ended. A stop doesn't wait for it.

**Cost.** If the file is finished after all, another archiver may have repeated its events.

**Test.** `ArchiverTest.aFileThatHangsLeavesItsEventsToOthersAndHoldsUpNoStop`.
