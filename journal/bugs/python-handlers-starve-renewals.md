# Many Python handlers in native calls that keep the interpreter's lock lose their leases

Status: open

Harm: stall

Meanwhile: Give such a filter one slot a process, since its handlers can't run side by side anyway.

**Found by** the libraries' tester, a model.

**How it shows.** With 32 slots, a lease of 3 s and one native call of 0.5 s an event, 18 to 32 of 100 verdicts got `STALE_TOKEN`. All events finished later.

**Cause.** Each heartbeat needs the lock several times, and waits behind all handlers each time.

**What was weighed.** Neither was built. Handlers could send heartbeats between events, which doesn't help one that makes many calls. A helper process could send them, but must tell a paused worker from a busy one.

**Test.** `HeldLocksTest.shortNativeCallsOfManyHandlersLeaveTheHeartbeatGoing` is expected to fail.
