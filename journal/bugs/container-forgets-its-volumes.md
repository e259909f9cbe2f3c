# An archiver in a container forgets its volumes at a restart, and writes beneath one that isn't mounted

Status: open

Harm: loss

Meanwhile: point `XDG_STATE_HOME` at a lasting folder.

**Found by** the checker of the limits' proofs, a model, by reading. It was part of [a limit](volume-that-nothing-lists.md), whose proof covers only a volume that was never written to.

**When.** The container has no fstab, and loses its home and `/var/tmp` at a restart. It then starts without its volume. The files go to the container's own layer, and the buffer deletes their events.

**Cause.** The list of used volumes is kept in a place that doesn't last, and the archiver takes it for one that does.

**Not tried.** The mount table shows that the list lies on an overlay, so the first start could refuse, as it does if it can write no list. That would stop every such container until it is given a lasting folder. Refusing to write to an overlay at all would stop every trial in a container. Or the cluster could keep the list, by the archiver's name, which needs a new order that workers may give.

**Test.** `VolumesTest.soDoTheyInAContainerThatLosesItsListAtARestart`, which is expected to fail.
