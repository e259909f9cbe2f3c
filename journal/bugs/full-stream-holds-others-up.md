# One stream's full volume holds up the others

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** A healthy stream's 100 events took over 120 s.

**Cause.** Each failed write paused all claims, as if the archiver's whole disk were full.

**Fix.** A failure on a stream's own volume pauses nothing, and neither does storage that refuses one stream. The events now take 6 s.

**Test.** `MovingFilesTest.aStreamsOwnFullVolumeFailsThatStreamAlone` and `ShipperTest.storageThatRefusesOneStreamPausesNoOther`.
