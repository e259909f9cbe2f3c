# A restart without its marker, beside a dead node, needs an operator

Status: limit

**Found by** the auditor of the manual's promises, a model.

**How it shows.** A node starts after a reboot, as another user, in a container without the host's `/dev/shm`, or after a logout while it was stopped. If another voter of its groups is dead, those wait until it is back or declared lost.

**Why no fix exists.** The node then has nothing but its file, and an older copy of that file looks the same. Suppose that it is one, and that the node and the dead one alone had saved a put. If the two that are up went on, that put would be lost, through one rolled-back disk, which `DURABLE` promises to survive. [The full argument](../../server/rollback.md) has the cases. A marker that another user could write would let that user vouch for an old disk.

**Where the proof ends.** It doesn't cover the logout, which is [an open bug](logout-deletes-a-stopped-nodes-marker.md).
