# Many Python handlers that each make several native calls which keep the interpreter's lock lose their leases

Status: open

Harm: stall

Meanwhile: Give such a filter one slot a process, since its handlers can't run side by side anyway.

**Found by** the libraries' tester, a model.

**How it shows.** With 16 handlers that each make a hundred calls of 0.1 s, the heartbeat all but stops. So it may if each first reads a file. Verdicts then get `STALE_TOKEN`, and the events finish later.

**Cause.** Each heartbeat needs the lock several times, and waits behind all handlers each time.

**What was tried.** No handler begins while a heartbeat is late. That ends [the case of one call](handlers-begin-past-a-late-heartbeat.md), but doesn't help once many are under way. The rest was only weighed.

- Many heartbeat threads would win the lock more often, but only by chance, since Python gives no thread priority.
- A helper process could send them. But it can't tell many short calls from an interpreter that hangs. So the gateway would go on claiming ahead for a worker that can give nothing back, which breaks `AHEAD`.

**Test.** `HeldLocksTest.shortNativeCallsOfManyHandlersLeaveTheHeartbeatGoing` is expected to fail.
