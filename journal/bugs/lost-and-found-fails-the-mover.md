# A volume's `lost+found` fails a mover and a replay

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** Both exited with 1 at the root of an ext4 volume, and `/health` gave 503.

**Cause.** Only root can read that folder, and any unreadable one counted as the archive's.

**Fix.** The listing skips it.

**Test.** `MovingFilesTest.aVolumesLostAndFoundIsNoPartOfTheArchive`.
