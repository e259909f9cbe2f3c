# Folders that root makes while marking shut an unprivileged archiver out

Status: open

Harm: stall

Meanwhile: After the last `evbuf mark-volume`, run `chown -R` on the archive's folder, and let the archiver's user pass through the folders above it. Kept events wait until then.

**Found by** the archive's tester, a model, who followed the manual.

**When.** Root marks a folder that isn't there yet, and `chown` then gives the archiver that folder alone. If its parent was missing too, that stays root's with mode 700. So does `.evbuf-folders`, if a run's volume was marked before the archive's `chown`. The archiver fails with a bare `AccessDeniedException`.

**Cause.** `Marking.makeFolder` makes every missing level for its owner only. `FolderRegister` copies the archive's owner and mode once, when it makes its folder.

**Test.** `MarkingTest.anotherUserCanReachAFolderWhoseParentMarkingHasMade` is expected to fail. The register's case has no test.
