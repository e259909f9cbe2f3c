# A stopped stand-in failed ledgers and marks of events that healthy groups held

Status: fixed

**Found by** the tester of placement, a model.

**How it showed.** With two of seven nodes dead, 5 of 12 spans that lay wholly in serving groups got `NO_MAJORITY` for their ledger, and `UNKNOWN` for a mark.

**Cause.** `Bookkeeping.groupsOf` looks for the holder only if the span lies in one range. Otherwise it needs every stand-in.

**Fix.** `FindHolder` takes a span. For each slot, the client leaves out one group if the other holds all the slot's ranges in the span (`SpanHolders`). So a stopped home doesn't hide its stand-in either.
Ranges that have not begun are [a bug of their own](stopped-stand-in-hides-unbegun-ranges.md).

**Cost.** A ledger or mark of several ranges takes one more round trip, with a question for each slot.

**Test.** `StoppedPartnerScenarioTest.homesCountTwoRangesWithoutAStandIn`.
