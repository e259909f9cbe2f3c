# The marker that a refusal advises lies above a file server's disk

Status: fixed

**Found by** the tester of the rescue tools, a model.

**How it showed.** A server shared `/export`, with its disk at `/export/data`. The refusal advised marking the share's top. Without the disk, 300 of 300 events were then deleted, and lay beneath the server's mount point.

**Cause.** A marker counted anywhere above the archive in its mount, and a client doesn't see the server's mounts.

**Fix.** It lies in the archive's own folder. Markers of 0.17.0 count for nothing.

**Tests.** `VolumesTest.aMarkerFurtherUpVouchesOnlyForRunsAndStreams` and `filesThatWentBeneathAVolumeAreNoMarker`.
