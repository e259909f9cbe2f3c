# A source's `next` outlasts its wait or a stop while the gateway is paused

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** In a pause of 25 s, Python's `next(wait_ms=200)` took 22 s. C++'s `next` returned 25 s after `stop`.

**Cause.** Python waited for a late heartbeat without the deadline. In C++ only the thread that was waiting for the gateway acted on a stop.

**Fix.** Python has one wait in `next`, which ends at the deadline. C++'s `stop` itself wakes `next`, and starts the time that a close waits for the gateway.

**Test.** `SourceScenariosTest.aPausedGatewayDelaysNeitherTheEndOfAWaitNorAStop`.
