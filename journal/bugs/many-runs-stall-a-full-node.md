# With 2,000 runs in a full buffer, the last resort's check stalled the nodes

Status: fixed

**Found by** the core's tester, a model. It is in no release.

**How it showed.** Each run had half-built events, and the filters got one a second of the highest. From about 30 s after the buffer filled, nodes fell silent, and up to half of the reads got `NO_MAJORITY`.

**Cause.** `FilterSupply.starved` passed over all runs, for each run of each group at each tick.

**Fix.** `SupplyHistory` keeps each answer until the history changes. The time asked about is rounded to the history's step, so that all runs ask the same.

The last resort, and with it this check, [is gone since](../decisions/full-buffer.md). The tester also saw slow reads in a buffer that wasn't full, which is [another bug](runs-with-events-slow-every-tick.md).

**Test.** `SupplyHistoryTest` went with the class.
