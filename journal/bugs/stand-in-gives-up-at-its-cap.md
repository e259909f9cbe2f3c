# A stand-in gives up for good after 32,768 far-apart events

Status: open

Harm: stall

Meanwhile: Open such runs with `--event-spacing`.

**Found by** the tester of placement, a model.

**How it shows.** A home stayed stopped in a run that was numbered by the nanosecond. After about 33,000 events, all its further puts were refused, and most of another run's.

**Cause.** Each event takes a span of rulings. At the cap, `Judge.rule` rules HOME on all the rest of the largest slot, though its home is stopped. That doesn't lower the count, so the other runs' slots follow.

**Test.** `StoppedPartnerScenarioTest.aStandInTakesAnyNumberOfFarApartRanges`.
