# One batch of far-apart event numbers switches a run's stand-ins off

Status: open

Harm: stall

Meanwhile: Put such events into a run of their own.

**Found by** the tester of placement, a model.

**How it shows.** A run had 300 scattered numbers once, or 16 series of numbers, or hashed numbers. Later two of seven nodes died. The stopped homes' puts were refused for as long as they were away.

**Cause.** `SpanWidth` doubles for each far-apart row, and without a limit at a home. HOME is then ruled for billions of rounds ahead, and the first ruling stays.

**Left to try.** Doubling once for each batch mended two of the three cases in a trial, but not the 16 series.

**Test.** `StoppedPartnerScenarioTest.aStandInTakesOverAfterABatchOfFarApartNumbers`.
