# A drain gives up an only copy that is unreadable for a minute

Status: open

**Found by** a developer, a model, as a limit of [an earlier fix](passing-read-error-loses-data.md).

**How it showed.** In the simulator, a node of a cluster with one replica was drained during a read error of two minutes. The fragment that it couldn't read stayed `DAMAGED` after the error had passed.

**Cause.** A drain must end beside a fragment that has rotted, so after 60 s it moves the group without it. With more replicas that takes an error on every copy, and that all nodes on which it passes have left the group.

**Fixed:** [balancing](balancing-leaves-unreadable-copies.md), which need not end.

**Why it stays.** Until the error passes, a node sees just what it would see of a dead sector. So a drain that ends for the one ends for the other. Two designs were weighed, and not built:

- Wait for reads that give EIO, and give up only on wrong bytes. But a dead sector gives EIO too, so a dying disk could never be drained.
- Let the drained node keep the copy and offer it later. But the drain has then told the operator that the node can be stopped.

What is left is to let the operator decide: a drain that stops and names the fragments, unless it is told to give them up. That changes the promise that drains go on beside a damaged fragment.

**Tests.** `PassingReadErrorScenarioTest.anOnlyReplicaIsNotDrainedWithoutItHoweverLongTheErrorLasts` is expected to fail. `LostPayloadScenarioTest.itsOwnerCanBeDrained` demands the drain's end.
