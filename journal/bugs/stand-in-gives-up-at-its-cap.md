# A stand-in gave up for good after 32,768 far-apart events

Status: fixed

**Found by** the tester of placement, a model.

**How it showed.** A home stayed stopped in a run that was numbered by the nanosecond. After about 33,000 events, all its further puts were refused, and most of another run's.

**Cause.** Each event takes a span of rulings. At the cap, `Judge.rule` rules HOME on all the rest of the largest slot, though its home is stopped. That doesn't lower the count, so the other runs' slots follow.

**Fix.** A stand-in takes a span of any width from a home that is stopped. From a quarter of the cap on, a ruling reaches back to the one before, and merges with it. No slot is ruled for the rest of its run, and one with under 16 spans is not touched.

**Tests.** `StoppedPartnerScenarioTest.aStandInTakesAnyNumberOfFarApartRanges` and `aStandInTakesAnyNumberOfHashedRanges`.
