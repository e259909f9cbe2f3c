# A full buffer took a run with a lower number for an earlier one

Status: fixed

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, as a limit of that fix. The second way showed while its test was written. No release had that one.

**How it showed,** on three real nodes of 128M, with run 6 opened after run 7.

- The early readout had gone on to run 6 and filled the buffer. The rest of run 7 was refused, and 96 of 288 events were given up.
- Both readouts had left run 7, whose half-built events filled the buffer. Run 6 lived on the reserves, which counted as supply, so nothing was given up and the buffer stayed full.

**Cause.** Runs may have any numbers, but the order in which readouts put was taken to be by run number.

**Fix.** Runs are ordered as they were opened (`Position`), both for lending and for the wait for a readout that is held up. Both cases now pass on real nodes.

**What this leaves.** A run that really was opened earlier can still live on the reserves, and so use them up or keep a newer run's events from being given up.

**Cost.** Runs that are opened in one order and fed in another, be it that of their numbers, meet [an open bug](late-readout-in-a-newer-run.md). A survey, and each put into a full group, look runs up in the map.

**Tests.** `SkewedReadoutsScenarioTest.norIfTheNextRunHasALowerNumber` and `theEventsOfARunThatAllHaveLeftAreGivenUp`.
