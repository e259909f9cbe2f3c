# Releases of one level were ordered as text

Status: fixed

Harm: wrong answer

**Found by** the tester of upgrades, a model, by reading.

**How it would show.** From 0.17.9 to 0.17.10 counted as going back. So differing replicas would not have stopped that upgrade, and would have stopped the way back.

**Fix.** The numbers in the names are compared in turn.

**Test.** `ReleasesTest.releasesOfOneLevelAreOrderedByTheirNumbers`.
