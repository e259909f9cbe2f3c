# A dense block's ledger doesn't list its one missing event

Status: fixed

**Found by** the tester of stages, a model.

**How it showed.** A block of 60,000 events at a range width of 2 had `missing` 1, and no list.

**Cause.** A group lists up to 1,024 spans of begun events, and each of its ranges was one.

**Fix.** A span stands for those of one slot's numbers that lie in it, so only real gaps cut it. The client puts the slots together (`BlockShare`).

**Test.** `BlockTallyTest.aDenseBlockListsItsFewMissingEventsAtAnyWidth`.
