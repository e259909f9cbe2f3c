# A span whose last numbers were skipped was never finished through its end

Status: fixed

**Found by** the tester of the promises, a model, as a lead.

**How it showed.** Events 0 to 7 were finished, and the run went on at 10, in another group. The ledger of 0 to 9 said `finished-through` 7 for good,
so a program that waited for 9 would never end. The promise `LEDGER` held. But `SpanLedger.reached` is documented as the run's highest event, or the span's last if that is lower.

**Cause.** The client asked only the groups with a share of the span, and each knows only its own highest event.

**Fix.** If those hold nothing of the span and have not reached its end, the client asks the run's other groups too.

**Cost.** Such a ledger takes a second round trip, and fails if any of the run's groups is stopped, as the whole run's ledger does.

**Test.** `SpanLedgerScenarioTest`.
