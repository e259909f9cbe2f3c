# With 2,000 runs in a full buffer, the last resort's check stalled the nodes

Status: fixed

**Found by** the core's tester, a model. It is in no release.

**How it showed.** Each run had half-built events, and the filters got one a second of the highest. From about 30 s after the buffer filled, nodes fell silent, and up to half of the reads got `NO_MAJORITY`.

**Cause.** `FilterSupply.starved` passed over all runs, for each run of each group at each tick.

**Fix.** `SupplyHistory` keeps each answer until the history changes. The time asked about is rounded to the history's step, so that all runs ask the same.

**Limit.** Each check still passes over the spans of runs that filters have asked for, at most 256. The tester also saw reads of 1 s in a buffer that wasn't full, with the nodes in `CapacityMonitor.survey`. That is unchanged.

**Test.** `SupplyHistoryTest.askingForEachOfManyRunsTakesOnePass`.
