# Puts that a gateway refuses unread are missing from the run's summary

Status: fixed

**Found by** a fixer, a model, from reading. [The fuller count of memory](small-fragments-exhaust-gateway.md) made this the usual refusal for a flood of small fragments.

**How it showed.** A gateway with no memory even for a put's keys answers the whole command with `NO_MAJORITY`. The run's summary counted none of its fragments.

**Cause.** The Java client counts refusals, and never saw these. If the command was a writer's, the counts that it carried were dropped as well.

**Fix.** The gateway counts them from the command's first words and its length, if the connection's role may put.

**Cost.** None for a put that is read.

**Test.** `OwnTroubleTest.aWaitingBatchThatIsCutOffAndSentAgainCountsOnceInTheRunsSummary`. No put is refused unread any more, since [batches wait for room](../decisions/room-for-keys.md), so that count is gone.
