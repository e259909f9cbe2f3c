# A client that starts while only a former cluster's seed is up reads and claims from that cluster

Status: open

Harm: wrong answer

Meanwhile: When you form a cluster anew, empty the folder of each machine that was off before it starts again.

**Found by** the fixer of [the same bug in puts](former-cluster-confirms-puts.md), a model.

**How it shows.** In a unit test: nodes that missed a forming anew answer a new client's reads, until most seeds are up. So a saved fragment can read as absent.

**Cause.** Only puts wait until most seeds or nodes have answered for the cluster.

**What was weighed.** Holding every call would also stop the status and the salvage of a cluster that has lost most nodes, and the draining of its surviving groups. Reads and claims need a rule that spares those.

**Test.** `SeedCheckTest.norDoesItReadUntilThen` is expected to fail.
