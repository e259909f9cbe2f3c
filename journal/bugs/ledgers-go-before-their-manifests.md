# A block's ledger is dropped before its manifest is written

Status: fixed

**Found by** three testers, all models.

**How it showed.** With far-apart numbers, `run close` spoilt 12 of 30 manifests. An older run's newest ledgers went while thousands of older ones stayed. A block of which a filter still held an event got `TOO_LATE`, and two manifests.

**Cause.** Each group kept 256 KiB of ledgers, dropped them in the step that made them final for itself, and went by the run's age. One group's `TOO_LATE` was the whole answer, and archivers take that for final.

**Fix.** Owners tell the controller every 5 s how far their blocks are final, and it answers with the least of all groups (`BlockCensus`). A ledger stays two hours from then, and the oldest go first (`BlockRetention`). A client says `TOO_LATE` only if no group denies that the block is final.

**Not taken.** A time from each group's own last event would lose a ledger whenever another group's event is held for longer. Two hours at any price would let tiny blocks fill an empty buffer and stop the trigger. So in a node that is 75% full, ledgers that outweigh their group's events stay one minute.

**Cost.** Two hours of tallies, at about 500 bytes of heap for each block and group, and up to 3 KB with far-apart numbers. While any group is stopped, or its owner can't reach the controller, no ledger's time starts.

**Tests.** `BlockTalliesTest`, `BlockCensusTest` and `AccountsTest.oneGroupThatHasForgottenABlockDoesNotMakeItFinal`.
