# A broken farm can exhaust the heap of a node whose index is full of tiny events

Status: open

Harm: stall

Meanwhile: hold the run until its farm is mended.

**Found by** the record tester, a model, on 0.13.0.

**How it shows.** A node with a heap of 900M held 1.4 million far-apart events of 100 bytes. After three failed claims each, 886M stayed live, and it paused for 1 to 2 s at a time. It did not stop while it was watched.

**Cause.** `Event.HEAP_BYTES` allows neither for an event's `Failures`, nor for a far-apart number's own page in `EventTable`, which is about 130 bytes.

**Done so far.** The failed workers are no longer boxed. By arithmetic, `Failures` now takes at most about 130 bytes, not 300. The case was not run again.

**Left.** Each event should pay for both as it begins. A full index of an earlier version would then open far over its limit, so that needs a rule for the upgrade.

**Test.** `RoomOfRecordsTest.aHeldEventIsChargedForTheWorkersThatFailOnIt`, which is expected to fail. It checks the charge, not the heap.
