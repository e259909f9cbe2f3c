# A stopped stand-in fails the ledger or mark of a span that has ranges which have not begun

Status: open

Harm: stall

Meanwhile: End the span at the run's newest event.

**Found by** a model, while it fixed [the case of begun ranges](stopped-stand-in-hides-a-home.md).

**How it shows.** With a group stopped, a span gets `NO_MAJORITY` if that group is the stand-in of a range in it whose home has neither an event of it nor a ruling on it. That takes two dead nodes.
So does a span of over 4,096 rounds, or of over 16 ranges in a slot whose first numbers were skipped, at a home that has a new owner or has closed the run.

**Cause.** The home can't tell such a range from one that the stand-in holds.

**Left to try.** The referee knows: where it has not ruled AWAY, the stand-in has nothing yet. That would do for a ledger or a mark. It would not for a block's ledger, which must stay true, nor in a closed run, whose rulings are gone.

**Test.** `StoppedPartnerScenarioTest.aHomeCountsARangeThatHasNotBegunWithoutItsStandIn`.
