# A span's ledger fails for a group that has no share of it

Status: fixed

**Found by** the links' tester, a model. It is the cost of [another fix](span-ledger-stops-short.md); the code before that answers.

**How it shows.** On six nodes, open a run with a range width of 10, and finish events 0 to 7. Kill two nodes, so that only other groups stop.
`EV.LEDGER 1 0 9` then gets `NO_MAJORITY`, though its own group saves puts and counts 0 to 7. The manual says that [other groups still serve](../../docs/failures.md).

**Cause.** For a finished span whose last number its groups have not reached, `Bookkeeping.ledger` asks all the run's groups, and fails if one does.

**Fix.** The first round's answer keeps the promise `LEDGER`, and stands if the second fails.

**Cost.** That answer comes only at the call's deadline, and `finished-through` then stops at the last event that began.

**Test.** `SpanLedgerScenarioTest.aSpanIsCountedWhileAGroupWithNoShareOfItIsStopped`.
