# A mover and a replay take an absent stream's folder for empty

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With a stream's volume unmounted, `--move-only` moved the manifest and exited with 0. With a link that led nowhere, a replay put 100 of 200 events and exited with 0.

**Cause.** Each had its own walk, and took what it couldn't see for absent.

**Fix.** They share `ArchiveListing`, which reports every such place. A manifest stays while any of its files may be out of sight.

**Test.** `VolumesTest.oneStreamsVolumeFailsThatStreamAlone`, `ManifestTest.itStaysWhileAStreamsFolderIsAway` and `ReplayTest.aStreamWhoseLinkLeadsNowhereFailsIt`.
