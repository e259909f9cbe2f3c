# A power cut just after a volume was briefly moved or covered can undo a file's rename

Status: fixed

**Found by** reasoning, with [a mount that keeps its id](moved-mount-keeps-its-id.md). It was not seen.

**When.** The volume is moved or covered after a file's rename, and is back before the archiver's last look. The folder that shows meanwhile has the same subfolders, and so takes their syncs. Then the power fails before the kernel has written the rename by itself.

**Our wrong guess.** We thought that Java can't sync a folder relative to an open one. `SecureDirectoryStream` opens `.` as a channel, and renames between open folders.

**Fix.** The archiver opens the marked folder, reads the marker through that descriptor, and reaches the draft, the file's folder and each level's sync from it. No later mount can redirect those. A draft that landed elsewhere isn't found, so the pin and the search among descriptors have gone.

**Tests.** `VolumesTest.syncsReachAVolumeThatIsCoveredMeanwhile` and `anOpenFolderIsSyncedThoughItsPathLeadsNowhere`. No power was cut.
