# A stopped stand-in fails ledgers and marks of events that healthy groups hold

Status: open

Harm: stall

Meanwhile: Ask for one range at a time.

**Found by** the tester of placement, a model.

**How it shows.** With two of seven nodes dead, 5 of 12 spans that lay wholly in serving groups got `NO_MAJORITY` for their ledger, and `UNKNOWN` for a mark.

**Cause.** `Bookkeeping.groupsOf` looks for the holder only if the span lies in one range. Otherwise it needs every stand-in.

**Test.** `StoppedPartnerScenarioTest.homesCountTwoRangesWithoutAStandIn`.
