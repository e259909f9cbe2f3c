# A burst of batches stops a gateway's puts for good

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** 8,000 connections each sent an `EV.MPUT` of 125 KB. Only 195 were answered, and no later batch was.

**Cause.** The unparsed bytes of the batches that waited for room were enough to keep that room from them.

**Fix.** Those bytes don't count against the room for a batch's keys. They still count against values.

**Test.** `ShortMemoryTest.aBatchDoesNotWaitForTheMemoryOfBatchesThatWait`.
