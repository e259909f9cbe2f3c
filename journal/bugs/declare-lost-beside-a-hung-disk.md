# `declare-lost` times out on a controller that answers reads and can't commit

Status: fixed

**Found by** the simulator, with seed 10030608 on `6b5710cd`: orders got `UNKNOWN` for two minutes. It has not been tried on real processes.

**Cause.** Of the controller's five voters, one is gone, one was rebooted and waits for it, and one has a hung disk. The owner still answers reads, but commits nothing.
`AdminCalls.recordLoss` ends the controller's wait only if a read of the map fails. So the wait goes on, and the loss is never recorded.

**Fix.** The client judges the controller by an empty commit (`Request.TryCommit`), and not by the order, whose refusal may take 3 s.
A commit that takes over an eighth of the deadline counts as none.

**Test.** `LostBesideAHungDiskScenarioTest.theLossIsRecordedAlthoughAThirdVotersDiskHangs`. The order that ends the wait may itself get `UNKNOWN`, so it is repeated.
