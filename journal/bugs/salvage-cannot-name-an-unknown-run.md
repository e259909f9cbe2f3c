# A salvage can't name a run that no survivor has heard of

Status: limit

This is what remains of [a bug](salvage-gives-no-account-of-runs-it-never-heard-of.md) that a reviewer, a model, found. If every node that knew of a run is absent, no gap lists it, and its number can be opened again.

**Why no fix exists.** The survivors' disks are the same whether or not that run was opened. Making every node record a run before it opens would let one dead node stop all new runs.

The command says that a run which the cluster now lacks is lost, and names the nodes whose dumps may have it.
