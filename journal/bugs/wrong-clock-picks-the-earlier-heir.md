# With a wrong clock, an earlier heir of the controller shuts out the later

Status: limit

A reviewer, a model, found it by reasoning. The controller is salvaged twice, and no node survives both. A lineage is dated by the machine that runs the command, since a node reads the time of day only as it starts. If that clock was ahead at the first salvage by more than the time between the salvages, the first counts as [the later lineage](../decisions/salvage-fence.md).
Should it return, the other side is shut out. Every disk is kept, and the status names them.

**Why no fix exists.** Neither heir has heard of the other. So all that each knows is the same whichever came first, but for that time. The only other choice is to stop both, which would let any old heir stop the cluster.
