# A volume at `.partial` stops all archiving

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** The manual lets any of the archive's folders be a mount point. With one at `.partial`, every file failed.

**Cause.** `ArchiveFolder.partialsFor` compared the volume of the folder above the drafts, not theirs.

**Fix.** It compares the drafts' own, and so takes a place further down.

**Test.** `VolumesTest.aVolumeForTheDraftsGetsNoneThatMustBeRenamedOffIt`.
