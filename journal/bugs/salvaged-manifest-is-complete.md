# A salvaged block's manifest is called complete

Status: fixed

**Found by** the reviewer of removals, a model.

**How it showed.** By reading the code.

**Cause.** `complete` compared only counts, which a salvage may have lowered.

**Fix.** It also needs a final ledger that no salvage has touched.

**Test.** `ManifestTest.itIsCompleteOnlyIfItsLedgerIsFinalAndUnsalvaged`.
