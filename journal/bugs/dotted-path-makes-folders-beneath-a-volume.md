# An archiver whose folder is named through a missing one makes empty folders beneath an absent volume

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it showed.** With `--out missing/../link/kept`, where `link` leads to a volume that is not mounted, the archiver made empty folders beneath the mount point, and then failed. It wrote no file, and deleted no event.

**Cause.** The look for the volume followed links only in the part of the path that exists, and then dropped `missing/..` from the rest. Java drops it too when it makes folders, and then follows the link.

**Fix.** A `..` after a missing folder leads nowhere, as the kernel has it, and is refused.

**Test.** `VolumesTest.aPathThroughAMissingFolderMakesNothingBeneathAVolume`.
