# 63. Puts that `close()` ends are missing from the run's summary

Status: fixed

**Found by** a tester of leads, a model.

**How it showed.** A readout closed its client while a node was frozen. Some hundred puts ended `UNKNOWN`, and the summary had none in doubt.

**Cause.** `close` reported the refusals first, and ended the calls afterwards.

**Fix.** It ends the calls, then reports, and only then lets go of its links.

**Cost.** None. The wait for the report is still a second at most.

**Tests.** `PutEndingTest.putsThatCloseEndsAreReportedToTheController`.
