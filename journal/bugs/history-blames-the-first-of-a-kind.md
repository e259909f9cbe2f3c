# The page's history charges a second fault to the first one's node

Status: fixed

**Found by** a tester of 0.9.1, a model.

**How it showed.** Subdetector 3 fell silent and came back, and then subdetector 1 fell silent. The row named only 3, with the cost of both. Nodes that failed in turn during one episode fared the same.

**Cause.** A condition was known by its kind alone, and kept the sentence of its worst moment. One special rule told different nodes apart, by comparing sentences, and only for `down` outside an acute episode.

**Fix.** A finding carries whom it blames. A condition keeps a sentence for each that it has blamed, and the rule for `down` now holds for every kind.

**Rejected.** Putting the blamed into the condition's key. The set of slow nodes among 500 changes every second, so an episode would grow without bound, and a node's return would begin a row.

**Test.** `ConditionHistoryTest.aSecondSilentSubdetectorIsNotChargedToTheFirst` and `nodesThatFailInTurnInOneEpisodeAreEachNamed`. Both failed before.
