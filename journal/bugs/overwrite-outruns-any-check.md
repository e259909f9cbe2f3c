# A node answers `SAVED` for about a second while its file is being overwritten

Status: limit

**Found by** a tester, a model, as the rest of [another bug](busy-node-misses-an-overwrite.md).

**How it shows.** `dd` ran over the files of all three nodes. The last `SAVED` came 1.1 s after it began. On a minority of nodes it loses nothing, as it is damage like any other.

**Why no fix exists.** An overwrite may reach a block just after the node's last look at it, and before the answer leaves. It also destroys all that was saved earlier. Reading before every answer would only shorten the time.
