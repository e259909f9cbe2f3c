# A batch that never arrived whole counts in the run's summary

Status: fixed

**Found by** the flood tester, a model. It came with [counting the puts that are refused unread](unread-puts-are-not-counted.md), and was never released.

**How it showed.** A client sent the first 500 bytes of a batch of 4,096 to a gateway without memory, and hung up. The summary counted 4,096 refusals that nobody was given.
A writer whose send fails sends its counts of given-up fragments again, so those would count twice.

**Cause.** The gateway counted at the word for which it had no memory. Every other command has an effect only once it is whole.

**Fix.** It keeps the numbers, and counts at the command's last word.

**Cost.** One test for null in each command.

**Test.** `OwnTroubleTest.aWaitingBatchThatIsCutOffAndSentAgainCountsOnceInTheRunsSummary`. No put is refused unread any more, since [batches wait for room](../decisions/room-for-keys.md), so that count is gone.
