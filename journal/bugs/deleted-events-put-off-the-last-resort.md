# Deleted events put off the last resort for their whole retry window

Status: fixed

**Found by** the checker of the last fixes, a model. It is new with [the fix for deleted events in the reserves](deleted-events-use-up-the-reserves.md) (c5bf7a6e).

**How it shows.** Three nodes of 128M, and a run of 40 subdetectors with `--range-width 4`.

1. 8,000 events are filtered and deleted. Then all readouts but two die.
2. One fills the buffer with fragments of 16 KB. The other follows with fragments of 500 KB, and takes the reserves.

Nothing can be completed or claimed, so `SPACE` is due after 30 s. It came after 337 s. With a retry window of an hour (and 250 KB, in ranges of 1) it had not come after 400 s. Nothing is lost, but the buffer stays full.
It was late in 3 of 3 such trials, and in 2 of 2 with three subdetectors, but not in one of that kind with the default width. It came in time with no deleted events, and on a355837b, twice each.

**Cause.** `Space.reservesUsedUpBy` compares the deleted events with what is left of the reserves, not with what took them. Once half-built events have left next to nothing, a few deleted ones make the node `OVERDRAWN`.
The refused readout then counts as held up, which stops the last resort. No event is abandoned, as the dead readouts have passed none. The deleted events are within their budget, so they stay for their whole window.

**Fix.** The reserves are whole while a node takes new events. So only what deleted events have grown by since then counts (`CapacityMonitor`).
`SPACE` then came after 31 s, with the default window and with one of an hour.

**While that rule lasted,** until 0.10.0 [replaced it](../decisions/full-buffer.md): A node that [starts full](restart-blames-deleted-events.md) still counts them all.

**Test.** `LastReserveScenarioTest.soAreTheyIfOthersWereDeletedBefore`.
