# On starved nodes, a put into a full buffer may end in doubt

Status: fixed

**Found by** `RealSizesTest.aLoneReadoutOfTheWidestRunFillsTheBufferWhichThenDrains`, on a crowded machine.

**How it shows.** Some puts end `UNKNOWN` where the test allows only `SAVED` and `FULL`. That answer is true, but less useful.
With six copies of the test on four cores, seven runs of 12 fail. So do six of 12 with 0.12.0.

**Cause.** In each of those runs the starved nodes held elections, which leave the puts under way in doubt. The new owner's `FULL` can't settle that: the first send may still lie unread at the old owner, which would store it if it won the group back and had room by then.

**Not tried.** A put could name its owner's term, and be turned away in any later one. A later owner's refusal would then be final. A mistake there would turn a true `UNKNOWN` into a false `FULL`, and the caller repeats the put after either.

**Fix.** A readout that has heard that a node is full [names its batches first](../decisions/shedding.md), so no payload is under way at a failover. One that was sent before that word, or into room that had come free, can still end in doubt.

**Test.** `FullBufferFailoverScenarioTest.aPutThatMeetsAFailoverIsRefused`. The test on crowded cores was not run again.
