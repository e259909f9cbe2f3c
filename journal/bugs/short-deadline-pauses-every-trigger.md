# One readout with a very short deadline paused every trigger

Status: fixed

**Found by** an audit of the journal, a model. It was the cost of [bug 60's fix](60-long-deadline-hides-overload.md).

**How it showed.** In a unit test: beside a readout with a deadline of 20 ms, waits of 50 ms raised the busy signal.

**Cause.** The signal rose at a fifth of the shortest deadline, however short.

**Fix.** A deadline under 1 s counts as 1 s. The signal takes up to 650 ms to stop a trigger, so it could not protect a shorter one anyway. It now takes waits of 200 ms to raise it.

**Test.** `OverloadDetectorTest.aVeryShortDeadlinePausesNobodyAtOrdinaryWaits`.
