# Python handlers that each begin with a long native call starve the heartbeat

Status: fixed

**Found by** the libraries' tester, a model.

**How it showed.** With 32 slots, a lease of 3 s and one call of 0.5 s an event that keeps the interpreter's lock, 18 to 32 of 100 verdicts got `STALE_TOKEN`.

**Cause.** Each heartbeat needs the lock several times, and competed each time with every handler that was about to begin.

**Fix.** No handler begins while a heartbeat is late.

**Cost.** An event that has arrived waits for its handler while a heartbeat waits for the gateway.

**A like case** is [a bug of its own](python-handlers-starve-renewals.md).

**Tests.** `HeldLocksTest.handlersWithOneLongNativeCallEachLeaveTheHeartbeatGoing`.
