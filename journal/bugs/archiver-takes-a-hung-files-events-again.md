# An archiver takes the events of its own hung file again

Status: fixed

**Found by** CI, in `ArchiverTest.aFileThatHangsLeavesItsEventsToOthersAndHoldsUpNoStop`. Repeated side by side, that failed 8 of 39 runs.

**How it showed.** A giant's file hung, and the archiver gave the event back. One of its own claims then got the event, before the healthy archiver beside it, and its read hung again.

**Cause.** An archiver passes over a stream that is behind. But it withdrew its waiting claims only when a stream left that list, so up to 16 went on without the new entry.

**Wrong guess.** That the new probing of the archiver's disk had stopped it from giving events back. A look at its queues showed the event in its reader.

**Fix.** It withdraws them at any change of the list. That test then passed 46 of 46 runs.

**Test.** `ArchiverTest.theClaimsThatWaitAsAStreamHangsAreWithdrawn`.
