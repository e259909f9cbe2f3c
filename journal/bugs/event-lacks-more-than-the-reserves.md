# A full buffer gives up events that lack more than its reserves hold

Status: open

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules. It has been shown in the simulator only.

**How it shows.** One readout fills the buffer with small fragments. The others then offer the rest of the first event, which is larger than the reserves. They take what fits, the event stays half built,
and after `--full-after` a quarter of the run's events are marked `SPACE`. The reserves are at least two segments, 8.5M, and on large nodes 2.5% of the file.

**Cause.** Room is given a fragment at a time, and comes back only when a whole event is deleted. Nothing tells a node how large the missing fragments are.

**Why no reserve cures it.** When an event begins, a node sees the same whether the rest is 40 bytes or 4,095 fragments of the largest size. To be sure of finishing one event it would have to keep that much free,
which is more than a small node has. Any smaller reserve fails for a larger event, and takes its room from every run. Once the node is full, only giving up a saved fragment's event makes room.

**What is left to try.** A run could state its largest event when it is opened, and nodes could keep that free. That is a new setting, and was not tried.

**Test.** `SkewedReadoutsScenarioTest.norIfEachEventLacksMoreThanTheReservesHold` is expected to fail.
