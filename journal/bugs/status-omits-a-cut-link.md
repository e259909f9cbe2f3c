# The status doesn't name a cut link

Status: fixed

**Found by** a developer, a model, while groups were taught to work round one.

**How it showed.** The status stayed green, though the two nodes' groups had no failure left to spare.

**Fix.** `LinkFindings` names two nodes that both report, have run for the last 5 s, and each miss the other. One end's word is not enough: a node that has just been killed still has a fresh report for 3 s.

**Test.** `DoubtfulBlameTest.aLinkIsCalledCutOnceBothEndsMissEachOther`.
