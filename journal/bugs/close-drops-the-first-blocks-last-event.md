# A run's close dropped the last event of the first of 64 ending blocks

Status: fixed

Harm: wrong answer

**Found by** the tester of the record, a model, before 0.18.0's release.

**How it showed.** 64 blocks were ending, the run ended in the next, and a plain close cut the waits short. The first block's ledger then listed its unused numbers as missing.

**Cause.** The record keeps the newest 64 closed endings, and the run's own made 65, of which no group had seen any closed.

**Fix.** Only endings that were closed before make way.

**Test.** `LastEventsTest.aRunsCloseKeepsThoseOfAllBlocksThatWereEnding`.
