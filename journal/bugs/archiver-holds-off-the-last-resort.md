# An archiver's work holds off the last resort

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of bug 54.

**How it showed.** An archiver took one kept event a second. The buffer was clogged and the filters got nothing, yet nothing was marked in 50 s.

**Cause,** as read in the code. Claims and deletes of kept events counted as the filters' supply.

**Fix.** Only those of ready events do.

**Tests.** `LastResortScenarioTest.althoughAnArchiverIsAtWork`.
