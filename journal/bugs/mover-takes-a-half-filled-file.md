# A mover takes a file that has its length but not its bytes

Status: fixed

**Found by** the tester of suspected losses, a model.

**How it showed.** A copier filled a file by four streams, and the mover took it during a pause. The bytes of 40 of 200 events were left.

**Cause.** Only the header and the length were checked.

**Fix.** The mover checks every CRC first. Some tables had none, so each dataset now has one. The check doesn't map the file, as a mapping would hold a removed file's room.

**Cost.** One more read of each file. Damaged files stay, as do those in SZIP, which evbuf can't check.

**Test.** `MovingFilesTest.aFileWithAHoleStays`.
