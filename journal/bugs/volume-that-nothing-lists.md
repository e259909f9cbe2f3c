# An archiver writes beneath an unmounted volume that nothing on its machine lists

Status: fixed

**Found by** the journal's auditor, a model.

**When.** No fstab had the volume, and no list of the user did: it was never written to, or the lists had been deleted.

**Our wrong guess.** It was filed as a limit: an empty mount point answers every call as a plain folder does, and the archiver must write to the plain one. It needn't.

**Fix.** [Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker). A run's or stream's empty folder that evbuf didn't make is refused too.

**Tests.** `VolumesTest.aStartNeedsNoListToMissAVolume` and `soDoesOneThatWasNeverMounted`, and `MarkingTest.aStartScriptMarksNothingWhileTheVolumeIsAbsent`.
