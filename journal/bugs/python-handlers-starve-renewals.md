# Many Python handlers in native calls that keep the interpreter's lock lose their leases

Status: open

Harm: stall

Meanwhile: Give such a filter one slot a process, since its handlers can't run side by side anyway.

**Found by** the libraries' tester, a model.

**How it shows.** With 32 slots, a lease of 3 s and one native call of 0.5 s an event, 18 to 32 of 100 verdicts got `STALE_TOKEN`. All events finished later.

**Cause.** Each heartbeat needs the lock several times, and waits behind all handlers each time.

**What was weighed.** None of these was built.

- Handlers could send heartbeats between events, or wait to begin while one is overdue. Neither helps once many are under way, as when each first reads a file, or makes many calls.
- Many heartbeat threads would win the lock more often, but only by chance, since Python gives no thread priority.
- A helper process could send them. But it can't tell many short calls from an interpreter that hangs. So the gateway would go on claiming ahead for a worker that can give nothing back, which breaks `AHEAD`.

**Test.** `HeldLocksTest.shortNativeCallsOfManyHandlersLeaveTheHeartbeatGoing` is expected to fail.
