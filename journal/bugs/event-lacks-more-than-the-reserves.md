# A full buffer gives up events that lack more than its reserves hold

Status: open

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules. The space fixer, a model, found the case of many groups.

**How it shows.** One readout fills the buffer with small fragments. The others then offer the rest of the first event, which is larger than the reserves. They take what fits, the event stays half built,
and after `--full-after` a quarter of the run's events are marked `SPACE`. The reserves are at least two segments, 8.5M, and on large nodes 2.5% of the file.

Far smaller events are enough if the readouts offer those of many groups at once, as every group then lends to its lowest. On three real nodes of 128M, with events of 40 x 25 KB,
readouts that held one event each lost none. With 24 each, in as many groups, they completed none, and 720 of 2,832 were given up.

**Cause.** Room is given a fragment at a time, and comes back only when a whole event is deleted. Nothing tells a node how large the missing fragments are.

**Why no reserve cures it.** When an event begins, a node sees the same whether the rest is 40 bytes or 4,095 fragments of the largest size. To be sure of finishing one event it would have to keep that much free,
which is more than a small node has. Any smaller reserve fails for a larger event, and takes its room from every run. Once the node is full, only giving up a saved fragment's event makes room.

**Why no fewer are given up.** A smaller part may free no whole segment, and each further one waits all of `--full-after`. What it does free, the early readout may take.

**What is left to try.** Nothing, for one event that lacks more than the reserves. For many groups at once: let only the lowest event of all a full node's groups borrow beyond its group's share.
Their owners would have to agree on which that is, and pass over abandoned ones. It was not tried.

**Tests.** `SkewedReadoutsScenarioTest.norIfEachEventLacksMoreThanTheReservesHold` and `norIfTheLowestEventsOfAllGroupsTogetherDo` are expected to fail.
