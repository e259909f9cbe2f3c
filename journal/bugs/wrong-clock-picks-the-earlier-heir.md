# With a wrong clock, an earlier heir of the controller shuts out the later

Status: limit

A reviewer, a model, found it by reasoning. The controller is salvaged twice, and no node survives both. If the first heir's clock was ahead of the second's by more than the time between the salvages, the first counts as [the later lineage](../salvage-fence.md).
Should it return, the other side is shut out. Every disk is kept, and the status names them.

**Why no fix exists.** Neither heir has heard of the other. So all that each knows is the same whichever came first, but for its clock. The only other choice is to stop both, which would let any old heir stop the cluster.
