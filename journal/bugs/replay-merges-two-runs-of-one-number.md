# A replay builds events from two different runs that had the same number

Status: fixed

**Found by** the tester of suspected losses, a model.

**How it shows.** Run 1 was opened while a node was down. The others died, that node was salvaged, and `run open 1` succeeded again. All nodes were dumped into one folder, as the manual says. The replay exited with 0, and filters got complete events with one fragment from each run. A cluster that is formed anew does the same. It is noticed only if the two runs have different values for one fragment.

**Cause.** A run has no identity but its number: not in the map, in a group's state, or in a file.

**Fix.** Each run gets [a random identity](../decisions/run-identity.md) as it opens, which its groups, claims, files and manifests carry. A replay refuses a mix, within one command and across several. The manual's reader had the same fault, and dropped one run's event as a repeat of the other's. [Earlier runs](old-runs-have-no-identity.md) have no identity.

**Tests.** `DumpTest.aReplayRefusesTwoRunsOfOneNumber`, `ReplayTest.twoRunsOfOneNumberMixNeitherInOneReplayNorInTwo`, `ManifestTest.eachRunOfOneNumberGetsItsOwn` and `DumpFilesTest.theManualsReaderTakesNoOtherRunsEventForARepeat`.
