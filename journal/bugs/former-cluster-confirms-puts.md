# A few nodes of a former cluster confirm a new client's puts

Status: fixed

**Found by** the tester of suspected bugs, a model.

**How it shows.** Two of five nodes, one of them a seed, missed a forming anew. A gateway that started before the other seeds got `SAVED` for 40 puts that the cluster lacked.

**Cause.** A client followed the only seed that answered.

**Fix.** A client puts only once most of its seeds, or most nodes of its map, have answered for that cluster. Demanding most seeds alone would stop new readouts in a large cluster that has lost two machines. The cost is that a client which starts while most seeds and most nodes are down can't put to the groups that are left. [Its other calls](new-client-reads-a-former-cluster.md) are a bug of their own, and [a former cluster that is mostly up](former-cluster-that-is-mostly-up.md) is a limit.

**Test.** `SeedCheckTest.aNewClientPutsNothingUntilMostSeedsOrNodesHaveAnsweredForItsCluster`.
