# A stopped stand-in fails a block's ledger, or that of a closed run's span, if a whole range in it has no event

Status: open

Harm: stall

Meanwhile: Bring back one of the two dead nodes, or end the span at the run's newest event.

**Found by** a model, as what is left of [the same fault in open runs](stopped-stand-in-hides-unbegun-ranges.md).

**How it shows.** The call gets `NO_MAJORITY`, though the stopped group has none of its events. A mark in a closed run does too. It takes two dead nodes, and a span too short to include the stopped group's own slot.

**Cause.** Only the referee knows that the stand-in was not given the range. It drops its rulings when the run closes. And a block's final ledger must stay true, while the referee's word holds only for the moment.

**Left to try.** A closed run's record could keep the first and last AWAY, which changes the disk format. A referee could refuse AWAY in a closed block.

**Test.** `StoppedPartnerScenarioTest.aHomeCountsARangeThatAClosedRunSkippedWithoutItsStandIn`.
