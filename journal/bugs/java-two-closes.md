# Java: two threads in `close` dropped refusals from the run's summary

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** 100 puts were refused, and the summary had none, in 8 runs of 10.

**Cause.** The second caller skipped the report, and let go of the links and the thread under the first.

**Fix.** Only the first caller closes. The others wait for it.

**What failed.** At first the others still ended the calls in progress, which sometimes ended the first caller's report too.

**Tests.** `FillTest.refusalsReachTheSummaryThoughSeveralThreadsCloseAtOnce`.
