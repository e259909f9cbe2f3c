# With the defaults, C++ and Python loops never lengthen their lease after a stall

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** Handlers that stalled for 35 s lost every lease of 30 s, not only the first.

**Cause.** The gateway's loop remembers stalls. A stall past the default lease is also past the default timeout, so the library dropped that loop's connection, and opened one that knew nothing.

**Fix.** The library notes its own silences while it holds claims, and tells a new loop with `EV.TELL loop STALLED ms`.

**Not taken.** Looking at the socket once more before a timeout would keep most connections. But the gateway also closes one whose replies lie unread, and may restart.

**Cost.** A new word in the gateway's protocol. A gateway that freezes counts as a stall, as it did within one loop.

**Test.** `aStallLengthensTheLeaseAlthoughItsLoopIsLost` in `WorkerScenariosTest`.
