# The status withheld its countdown just as it found that no worker claims

Status: fixed

Harm: misleading

**Found by** `.ci/run`, where `LiveClusterTest.namesEachFaultInTurn` failed. Alone it then failed six runs of seven.

**How it showed.** When the status first said that no worker claims events, it gave no time until the trigger stops. 0.17.0 did.

**Cause.** The status gives no forecast while the growth is still doubling. But once the filters' rate counts as stopped, it drops to 0 in one step. So the growth "doubled" in the very second in which it became exact, which is also when the finding appears. The growth and the finding also judged a stop by different rules.

**Fix.** Both use one rule, and a rate that has stopped counts as settled.

**A wrong guess.** This was first filed as the test's fault, with a patch that waited for a later forecast. The test was right, and is unchanged.

**Test.** `RankedListTest.aFarmThatHasStoppedHasItsCountdownAtOnce`, on a modelled clock. Three of its four cases failed before.
