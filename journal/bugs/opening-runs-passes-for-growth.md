# The simulator blamed shares for the opening of their runs

Status: fixed

**Found by** the simulator, with seed 1800302 on `a0c91769`: "runs with shares filled the buffer", at a fill of 67%. It is a fault of the check.

**Cause.** That seed's index may take 70 KB, and a run's [trigger types](types-fill-the-smallest-index.md) take about 2 KB of it in each group. Opening two such runs took the fill from 5% to 57% within 100 ms, before any put. The busy signal rightly rose at such growth, and was still up a second later, when the shares were used up. A real node's index is thousands of times as large.

**Fix.** The check opens its runs first, and only then [waits for the signal to fall](share-blamed-for-a-remembered-warning.md). Its demands are the same. It no longer tries a load with shares in the moment after its runs open.

**Test.** That seed passes there with only this change.
