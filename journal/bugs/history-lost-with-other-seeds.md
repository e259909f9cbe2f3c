# The page's history starts empty after a restart with other seeds

Status: fixed

**Found by** a tester of 0.9.1, a model.

**Cause.** The default file was named after the list of seeds, since the cluster may be down when the page starts.

**Fix.** A history stores its cluster's name and its nodes' addresses. The page takes the latest with that name or, if the cluster doesn't answer in 3 s, the latest that lists one of its seeds.
If the cluster is down and every seed is an alias that was never used, nothing ties the page to a history, and it begins a new one.

**Test.** `ConditionHistoryTest.aPageWithOtherSeedsFindsItsClustersHistoryAndNoOther`, and `MainJobIT.thePageKeepsItsHistoryWithOtherSeeds` on real processes.
