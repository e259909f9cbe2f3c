# The status briefly blames the workers when a disk stalls

Status: fixed

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** A stall of about a second flashed the advice that the workers hang or fail.

**Cause.** `EventFindings.claimsWereHeldUp` allowed for elections and outages, but not for slow syncs.

**Fix.** The time for which a disk has stalled doesn't count towards a backlog, of the farm or of the archive.

**Test.** `DoubtfulBlameTest.workersAreNotBlamedForAStalledDisk`, which was expected to fail.
