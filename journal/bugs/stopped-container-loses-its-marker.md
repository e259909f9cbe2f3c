# A stopped node in a container loses its marker to 256 newer ones

Status: open

Harm: stall

**Found by** a developer, a model, as a limit of [an earlier fix](start-deletes-other-containers-markers.md).

**How it showed.** In a test of the marker files, one node stopped, and hundreds of other identities that shared its `/dev/shm` came and went. Its marker was deleted.
Its next start would count as a reboot. That costs no data, but beside a dead node its groups wait for an operator.

**Cause.** It holds no lock, and the others can't see its data. So its marker looks like that of a node that is gone for good.

**Why it stays.** No rule can be right with bounded room. A marker tells a node's newest file from an older copy, so it must lie outside the node's folder, and each stopped identity needs its own.
To every other container, a node that will return and one that is gone for good leave the same file and no lock, for any length of time. So a rule that never deletes the first kind deletes neither,
and they fill `/dev/shm`, after which no node gets a marker. A larger bound, or packing them into one file, only moves the limit. Trusting a node whose marker is missing would risk data, to save a wait.

**Tests.** `MarkerFilesTest.aStoppedNodeInAnotherContainerKeepsItsMarker` is expected to fail.
