# A stopped node in a container loses its marker to 256 newer ones

Status: open

**Found by** a developer, a model, as a limit of [an earlier fix](start-deletes-other-containers-markers.md).

**How it showed.** In a test of the marker files, one node stopped, and hundreds of other identities that shared its `/dev/shm` came and went. Its marker was deleted.
Its next start would count as a reboot. That costs no data, but beside a dead node its groups wait for an operator.

**Cause.** It holds no lock, and the others can't see its data. So its marker looks like that of a node that is gone for good.

**Why it stays.** Keeping all such markers would let them fill `/dev/shm`. A larger bound only moves the limit.

**Tests.** `MarkerFilesTest.aStoppedNodeInAnotherContainerKeepsItsMarker` is expected to fail.
