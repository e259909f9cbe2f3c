# Final ledgers kept an empty run busy

Status: fixed

**Found by** the tester of the archive's fixes, a model. No release had it.

**Cause.** Two fixes that passed alone. One counted ledgers in their run's share, and the other kept final ones for two hours. After 2,640 blocks, they filled a tenth of a 128M node.

**Fix.** A share counts a ledger only until it is final. Dropping it sooner would have cost manifests.

**Test.** `BlockTalliesTest.aRunAnswersForItsLedgersOnlyUntilTheyAreFinal`.
