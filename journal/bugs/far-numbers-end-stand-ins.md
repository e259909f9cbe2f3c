# One batch of far-apart event numbers switched a run's stand-ins off

Status: fixed

**Found by** the tester of placement, a model.

**How it showed.** A run had 300 scattered numbers once, or 16 series of numbers, or hashed numbers. Later two of seven nodes died. The stopped homes' puts were refused for as long as they were away.

**Cause.** `SpanWidth` doubles for each far-apart row, and without a limit at a home. HOME is then ruled for billions of rounds ahead, and the first ruling stays.

**Fix.** `SpanWidth` is gone. A slot's rounds are sorted into rising series, and a span reaches only as far as its series goes within the lead ([the design](../decisions/rulings.md#how-far-to-rule)).
Floods and long runs of hashed numbers are [a bug of their own](hashed-numbers-wear-out-stand-ins.md).

**Cost.** Up to ten puts a second in each slot wait for a ruling if their numbers are scattered.

**Tests.** In `StoppedPartnerScenarioTest`: `aStandInTakesOverAfterABatchOfFarApartNumbers`, `aStandInTakesOverEachOfManySeries` and `aStandInTakesOverAfterAHundredHashedNumbers`.
