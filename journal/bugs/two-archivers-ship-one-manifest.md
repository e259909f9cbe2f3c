# Two archivers ship one manifest at once, and spoil it

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** Both uploaded to one temporary name. The second stalled and timed out, and the stored manifest stayed corrupt.

**Cause.** Any archiver finishes a block's sealed notes, and nothing showed that one was at it.

**Fix.** The one that delivers a manifest holds a lock among its notes. The cost is that a frozen archiver delays that manifest until it wakes or ends.

**Test.** `ManifestTest.oneArchiverAtATimeShipsIt`.
