# Large events outlast a worker's timeout, and fail unseen

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** With 32 slots, events of 24 MB and 100 Mbit/s, 25 of 32 events failed without reaching a handler.

**Cause.** C++ and Python allowed 31 s for a whole reply to `EV.NEXT`, which may hold an event for each slot.

**Fix.** For a loop's news, the timeout counts from the last bytes that came. The other connection renews the leases meanwhile.

**Test.** `NextLoopTest.claimsThatArriveForLongerThanTheTimeoutNeedNoNextLoop`.
