# A large loop's claims leave no memory for its verdicts

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** A loop held 16,000 claims with results of 7.7 KB. Every keep with a result got `FULL OVERLOADED` for 60 s.

**Cause.** Claims may fill the gateway's memory, and a verdict of over 2 KiB had no right to the reserve.

**Fix.** A verdict may use the reserve, whatever its result.

**Test.** `ShortMemoryTest.aVerdictsResultIsTakenAlthoughClaimsHoldAllMemory`.
