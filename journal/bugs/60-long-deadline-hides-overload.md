# 60. One readout's long deadline holds the busy signal down

Status: fixed

**Found by** the events tester, a model.

**How it showed.** Two readouts had deadlines of 5 s and 60 s. The trigger obeyed the signal, and the first still had up to 862 of 2,900 puts end `UNKNOWN`.

**Cause.** A node measured all puts' wait against the deadline of whichever put came last.

**Fix.** The signal goes by the shortest deadline. That is forgotten after 5 s without such a put, not counting time in which the signal is up, since a readout that obeys it is silent.
Shedding doesn't go by the shortest, or one client with a deadline of 100 ms would have everybody's events refused.

At first the signal restarted those 5 s, and didn't only pause them. A tester of the fix, a model, showed that a gone client's deadline then kept itself alive.

**Cost.** A client with a very short deadline could then pause the trigger, which was [a bug of its own](short-deadline-pauses-every-trigger.md).

**Tests.** `OverloadDetectorTest.aPatientReadoutNeitherDelaysTheSignalNorEndsIt` and `aHastyClientThatHasGoneIsForgottenThoughItsDeadlineKeepsRaisingTheSignal`.
