# A full buffer gives up events that lack more than its reserves hold

Status: fixed

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules. The space fixer, a model, found the case of many groups, and so did the core's tester, a model.

**How it showed.** One readout fills the buffer with small fragments. The others then offer the rest of the first event, which is larger than the reserves. They take what fits, the event stays half built,
and after `--full-after` a quarter of the run's events are marked `SPACE`. The reserves are at least two segments, 8.5M, and on large nodes 2.5% of the file.

Far smaller events were enough if the readouts offered those of [many groups at once](groups-together-use-up-the-reserve.md). They still are if a node's lowest half-built event isn't completed
within half of `--full-after`, if they are of several runs, or if they come before that event.

**Cause.** Room is given a fragment at a time, and comes back only when a whole event is deleted. Nothing tells a node how large the missing fragments are.

**Why no reserve cures it.** When an event begins, a node sees the same whether the rest is 40 bytes or 4,095 fragments of the largest size. To be sure of finishing one event it would have to keep that much free,
which is more than a small node has. Any smaller reserve fails for a larger event, and takes its room from every run. Once the node is full, only giving up a saved fragment's event makes room.

**Why no fewer are given up.** A smaller part may free no whole segment, and each further one waits all of `--full-after`. What it does free, the early readout may take.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Replicas set room aside, so the events of many groups take turns. One that is larger than the reserve [waits](event-that-outgrows-the-last-reserve.md), and the status says how to make room.

**Tests.** `SkewedReadoutsScenarioTest.alsoIfOneOfTheirReadoutsComesVeryLate` and `StoppedBufferScenarioTest.eventsThatEachLackMoreThanTheReservesHoldWaitWithoutLoss`.
