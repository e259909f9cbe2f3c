# `declare-lost` times out on a controller that answers reads and can't commit

Status: open

**Found by** the simulator, with seed 10030608 on `6b5710cd`: orders got `UNKNOWN` for two minutes. It has not been tried on real processes.

**Cause.** Of the controller's five voters, one is gone, one was rebooted and waits for it, and one has a hung disk. The owner still answers reads, but commits nothing.
`AdminCalls.recordLoss` ends the controller's wait only if a read of the map fails. So the wait goes on, and the loss is never recorded.

**Left to try.** No fix has been tried. Judge the controller by a commit. Ending the wait can't be undone, so a slow refusal must not pass for silence.
As a check of the cause, `recordLoss` was made to end the wait always, which is no fix for that reason. The test then passed on all of 40 seeds.
In the three that were looked at, the first order still got `UNKNOWN`, and the second `OK`. So the test gives the order four times.

**Test.** `LostBesideAHungDiskScenarioTest.theLossIsRecordedAlthoughAThirdVotersDiskHangs`, expected to fail. It picks the nodes by their roles, and first checks
that the status names the dead node and that the controller answers a read. Every order gets `UNKNOWN`, on all of 40 seeds.
Two controls pass, also on 40 seeds each: one has no hung disk, and the other restarts the process of the controller's owner first, so that nobody answers reads.
That restart is thus a way out, at least in the simulator.
