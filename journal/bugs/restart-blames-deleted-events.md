# After a restart in a full buffer, deleted events put off the last resort

Status: fixed

**Found by** the space fixer, a model, in the simulator and on three real nodes. It is what remains of [the same with no restart](deleted-events-put-off-the-last-resort.md).

**How it showed.** Events are deleted, a readout dies, and the others fill the buffer and its reserves. A node then restarts. `SPACE` waits until the deleted events are forgotten, 5 minutes by default. Nothing is lost.

**Cause.** A node that starts full doesn't know which events were deleted before it filled. It takes them all to have used up its reserves, and so the refused readouts count as held up.
To assume the opposite would [give up completable events](deleted-events-use-up-the-reserves.md) after a restart.

**What failed.** Forgetting deleted events after 15 s while they seem to hold the reserves passed this test. But it cut the default retry window of events that were within their share,
and the simulator's checker rejected a `FINISHED` in `SkewedReadoutsScenarioTest`. It was taken back.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Nothing is blamed for the reserves.

**Test.** `StoppedBufferScenarioTest.alsoAfterOthersWereDeletedAndANodeRestarts`.
