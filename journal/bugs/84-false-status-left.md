# 84. Five more things that the status got wrong

Status: fixed

**Found** with [the rest of this bug](84-false-status.md), and the last with [stalled reads](stalled-reads-keep-groups.md), by testers that were models. Each needed more in the nodes' reports.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One claim with a long lease, never renewed, was not named | Only claims that had been renewed for two leases were listed | One without a renewal is named after 20 s, unless the run's last finished claims took half as long | `LiveClusterTest.namesAWorkerThatSitsOnALongLease`, `OverdueClaimsTest` |
| After a majority had thawed, the last 15 s showed no dead time | The figure was the median node's, and a frozen node counts none | It is the greatest. Nodes count the time in which they ran, and in which they may have been cut off. Such doubted time counts only if no other node ran and was sure | `BlameTest.theDeadTimeOfAFrozenMajorityShowsAfterItsThaw` and the case after it |
| A run that the farm left half way was not named | Only a ledger without any finished event told | Each run has its oldest ready event's wait, and the time since its last claim | `BlameTest.aRunThatTheFarmHasLeftHalfWayIsNamed`, `LiveClusterTest.namesARunThatTheFarmDoesNotClaim` |
| The buffer was called idle while every put failed on its way | Clients' reports of such puts were only a total | The controller's owner counts them by the second. They are a loss while nothing arrives, or if they keep coming. The alert is `EvbufPutsFailing` | `BlameTest.theBufferIsNotIdleWhileEveryPutFails` and `putsThatKeepFailingAreALossThoughOthersGetThrough`, `LiveClusterTest.namesPutsThatAClientReportsAsFailed` |
| "fsync takes 8 s" when it was a read | One gauge had both | Each has its own, in the sentence, the page, the health check and the alerts | `BlameTest.slowReadsAreNotCalledSlowSyncs`, `StalledReadScenarioTest` |

**Cost.** A report grows by 24 bytes a run, and some 80 more. A slow filter with a long lease is named until it has finished an event or renewed. Failed puts show only once their deadlines have passed, and not if
their client can't reach the controller either, or within 15 s of an outage.
