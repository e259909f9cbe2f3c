# A run's summary counted no refusals while 16 lower runs had some

Status: fixed

**Found by** the tester of the promises, a model. 0.8.0 has it too.

**How it showed.** One gateway served 17 runs of a full buffer. 500 puts of the highest got `FULL`, and 30 s after its close its summary counted none.

**Cause.** A report holds 16 runs. The client sent one a second, always of the lowest run numbers.

**Fix.** Each second the client gathers all its runs, into as many reports as they need, and sends those one after another.

**Cost.** The controller gets one more report a second from a client for each 16 runs in which it is refused.

**Test.** `PutEndingTest.refusalsOfMoreRunsThanOneReportHoldsAreAllReportedASecondLater`. The tester's script passes on real nodes.
