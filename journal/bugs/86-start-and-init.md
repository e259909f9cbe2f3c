# 86. `cluster start` fails after `declare-lost`, and several `cluster init` form several clusters

Status: fixed

**Found by** the testers of the operator's tools and of life in the field, both models.

**Causes.** A start waited for every node's answer, which a lost node never gives, and then stopped the healthy nodes again. Each init founded the cluster on the first address that it was given.

**Fix.** A start passes over an address whose newest identity was declared lost, and says so. An init founds the cluster on the named seed with the lowest address, which obeys only the first.
The others then say that it was formed before. Commands that name different seeds can still choose different founders.

My first form chose the named node with the lowest id. If that was no seed, nobody could join it: four fault scripts failed to form their clusters.

**Cost.** A start waits 5 s for a lost node's refusals.

**Tests.** `NodeCommandsTest`: `aStartDoesNotWaitForANodeThatWasDeclaredLost`, `twoInitsFormOneCluster` and `theFounderIsASeedWhicheverNodeIsNamedFirst`.
