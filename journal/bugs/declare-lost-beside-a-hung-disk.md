# `declare-lost` times out on a controller that answers reads and can't commit

Status: open

**Found by** the simulator, with seed 10030608 on `6b5710cd`: orders got `UNKNOWN` for two minutes. It has not been tried on real processes.

**Cause.** Of the controller's five voters, one is gone, one was rebooted and waits for it, and one has a hung disk. The owner still answers reads, but commits nothing.
`AdminCalls.recordLoss` ends the controller's wait only if a read of the map fails. So the wait goes on, and the loss is never recorded.

**Left to try.** No fix has been tried. Judge the controller by a commit. Ending the wait can't be undone, so a slow refusal must not pass for silence.

**Test.** None yet.
