# A client that started while only a former cluster's seed was up read and claimed from that cluster

Status: fixed

**Found by** the fixer of [the same bug in puts](former-cluster-confirms-puts.md), a model.

**How it showed.** In a unit test: nodes that missed a forming anew answered a new client's reads, until most seeds were up. So a saved fragment could read as absent, and a run could be opened or closed in the wrong cluster.

**Cause.** Only puts waited until most seeds or nodes had answered for the cluster.

**Fix.** Every call on a run or an event waits for that `Endorsement`. The map, the status, the busy signal, salvage and orders on nodes don't, since they show or mend a cluster that has lost most nodes. A ledger waits only to succeed, so its failure still has the surviving groups' counts. At first it didn't, which `RecoveryIT` showed.

**Cost.** A client that starts while most seeds and most nodes are down can't drain the groups that are left, as it can't tell them from a former cluster's. Its error says to give only the survivors as seeds.

**Test.** `SeedCheckTest.norDoesItReadUntilThen`.
