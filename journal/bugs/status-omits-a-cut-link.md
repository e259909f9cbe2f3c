# The status doesn't name a cut link

Status: fixed

**Found by** a developer, a model, while groups were taught to work round one.

**How it showed.** The status stayed green, though the two nodes' groups had no failure left to spare.

**Fix.** `LinkFindings` names two nodes that both report, and have each missed the other for 5 s. One end's word is not enough: a node that has just been killed still has a fresh report for 3 s. A single `evbuf status` that sees such a pair watches it for that long.

**A first version** asked instead that both had run for the last 5 s. The tester of the fix paused two nodes for a second, which their counts didn't show yet, and got a false cut.

**Test.** `DoubtfulBlameTest.aLinkIsCalledCutOnceBothEndsHaveMissedEachOtherForAWhile`.
