# A worker's `ledger(run)` is denied in C++ and Python

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** Both got `DENIED`, although a worker may count a run's events.

**Cause.** The libraries count a run as the span of all events, and spans were for observers.

**Fix.** Whoever may count a run may ask for that span. Parts of a run stay with observers. Sending no span was rejected, as that answer lacks `finished-through`.

**Test.** `AccessTest.whoeverMayCountARunMayNameItAsTheSpanOfAllEvents`.
