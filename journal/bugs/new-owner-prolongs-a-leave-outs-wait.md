# A new owner prolongs a leave-out's wait

Status: fixed

**Found by** a reviewer, a model, in a failure of `SkewedReadoutsScenarioTest`. After a change of owner, 35 events waited 19 s, where 4 s were due. It was never released.

**Cause.** A follower dates each wait by its estimate of log time. That is ahead by the time which changes of owner have lost. A new owner sets its clock back, and so had waits that began in the future. The first of them held up all others.

**Fix.** A new owner dates every wait from its own start.

**Test.** `LeftOutInMapTest.aFollowerWhoseLogTimeRanAheadWaitsNoLongerAsTheOwner`. The scenario passes unchanged.
