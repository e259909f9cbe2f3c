# On starved nodes, a put into a full buffer may end in doubt

Status: open

Harm: stall

**Found by** `RealSizesTest.aLoneReadoutOfTheWidestRunFillsTheBufferWhichThenDrains`, on a crowded machine.

**How it shows.** Some puts end `UNKNOWN` where the test allows only `SAVED` and `FULL`. That answer is true, but less useful.
With six copies of the test on four cores, seven runs of 12 fail. So do six of 12 with 0.12.0.

**Cause.** Known in part. In each of those runs the starved nodes held elections, which leave the puts under way in doubt. No owner resigned. Why the comparison doesn't then settle them is not traced.

**Meanwhile.** Repeat them.

**Test.** `FullBufferFailoverScenarioTest.aPutThatMeetsAFailoverIsRefused` freezes the owner of a full buffer, and gets the same answer.
