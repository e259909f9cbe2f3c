# A run's summary counts no CONFLICT or FINISHED

Status: fixed

**Found by** the tester of stages, a model.

**How it showed.** 200 puts were refused, and the summary had 0.

**Cause.** `RefusalReporter` left those answers out, and `INVALID` too.

**Fix.** It counts them.

**Test.** `AccountsTest.theSummaryHearsOfEveryRefusal`.
