# A healthy run kept a clogged one from being given up

Status: fixed

**Found by** a tester of the fixes, a model. The fix of [bug 47](47-completing-fragments-refused.md) caused it, and no release had it.

**How it showed.** Run 2 lost a readout, and its half-built events filled three nodes of 128M. Run 1 went on, and one farm took both. None of run 2's 8,800 events was given up, and most of run 1's puts got `FULL`.

**Cause.** Every new event of run 1 counted as ahead of run 2's half-built ones, and was lent room. Each that was built counted as supply, which puts the last resort off.
One half-built event with a wild number did the same, in either run.

**Fix.** A new event is lent room only if it comes before half-built events of its own run (`HalfBuilt`). So that strays don't count, the run must have a 64th of a node's half-built events,
and each group overlooks its highest events: an eighth as many as are half built, and at most 16.

**What failed.** Ordering runs by their opening, not their numbers, only changed which run had to be the healthy one.

**Cost.** A late readout that must first end another run [is no longer waited for](late-readout-in-another-run.md). A full node's reports name up to 64 runs.

**While that rule lasted,** until 0.10.0 [replaced it](../decisions/full-buffer.md): [Many strays](strays-stop-the-last-resort.md) still did it, and were mended afterwards.

**Tests.** `SkewedReadoutsScenarioTest.theEventsOfARunThatAllHaveLeftAreGivenUp` and `soAreTheyBesideAnEventWithAWildNumber`.
