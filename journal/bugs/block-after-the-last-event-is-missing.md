# A block that lies wholly after its run's last event lists all its numbers as missing

Status: open

Harm: misleading

Meanwhile: disregard numbers after the last event that `evbuf run show` gives.

**Found by** a model, as what [the fix for a run's last block](closed-block-forgets-its-last-event.md) left.

**How it shows.** A run with blocks of 100 is closed at event 100. `evbuf run ledger 7 --block 2` is then final, with 100 missing events, 200-299. No such event was due, and nothing is lost.

**Cause.** Only the block that holds the last event learns of it. A ledger's `events` also has no form for an empty span.

**Test.** `EndingTest.aBlockAfterTheRunsLastEventLacksNone`, which is expected to fail.
