# A replay, a mover and a manifest take a folder that an archiver refuses

Status: fixed

**Found by** the tester of the rescue tools, a model.

**How it showed.** An earlier marked folder showed in place of an absent volume. A replay put 100 of 500 events, and it and a mover exited with 0. With the folder beneath a stream's volume bound in its place, a complete manifest was moved before its 200 events.

**Cause.** There were four checks, and each caller had chosen one.

**Fix.** [Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker), and there is one check. Marking a folder takes the marker from the one that it replaces.

**Tests.** `VolumesTest.aManifestStaysWhileTheFolderBeneathAStreamIsBoundInItsPlace`, and in `MarkingTest`, `aCopyThatTakesAFoldersPlaceTakesItsMarker` and `rootTakesTheMarkerFromAFolderThatTheVolumeHides`.
