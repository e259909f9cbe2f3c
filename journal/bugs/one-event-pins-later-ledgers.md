# One event that stayed in an early block kept all later ledgers for good

Status: fixed

**Found by** the tester of the clients' record, a model. It came in 0.14.0.

**How it showed.** One kept event of one byte waited for an archiver. After 2,640 further blocks, all closed and final, its run had used up a share of 10%, and stayed busy until that event was archived.

**Cause.** Groups told the controller only how many of a run's first blocks were done, and could only forget a run's first ledgers.

**Fix.** They now list stretches of blocks (`DoneBlocks`), up to 256 at a time, and the controller takes them through longer lists in parts. A dropped ledger behind an unfinished block leaves a small item (`ForgottenBlocks`). Those are joined once the blocks between them have been final for as long as a ledger stays, so in the end they grow only with the blocks that hold events.

**Rejected.** A list of exceptions in the run's record would have needed a cap, past which the bug returns. Dropping unfinished ledgers in a crowded node would have cost the late event's manifest.

**Cost.** A new kind of item and two of log entries, in format 12. A node's word to the controller, every 5 s, has up to 4 KB for each run with blocks.

**Tests.** `BlockTalliesTest.anEventThatStaysHoldsBackOnlyItsOwnBlock` and the four after it, and `BlockCensusTest.groupsAreTakenThroughALongListInParts`.
