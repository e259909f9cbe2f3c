# The map's versions outrun their era

Status: fixed

**Found by** the tester of limits, a model, by arithmetic. It was not shown on real nodes.

**Cause.** An era had 2^24 versions, and each close of a block takes one. After 194 days at one a second, a later era's map might not outrank an earlier one's.

**Fix.** An era has 2^32, which lasts 136 years at that rate. A generation keeps its place in the number, so stored versions only rise.

**Test.** `MapMachineTest.aLaterEraOutranksACenturyOfEditsAtOneASecond`.
