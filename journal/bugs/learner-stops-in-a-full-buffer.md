# A rebuilt node stops fetching just short of the end in a full buffer

Status: fixed

**Found by** a developer, a model, when a change to the client dealt a simulator's scenario another order of messages. It has not been shown on real processes.

**How it showed.** A node lost its disk while the buffer was full, and came back empty. In a third of the seeds it stayed a learner in two groups, lacking 890 bytes, until events were deleted.

**Cause.** A learner fetches only while there is room for new events. Its first fetch opens a segment for copies, which counts as taken at once, and so could use that room up.

**Fix.** It also fetches if all that it lacks fits in that open segment. 32 seeds of 32 then pass.

**Cost.** None: the room was counted as taken already.

**Tests.** `FaultScenarioTest.nodeLostWhileTheBufferIsFullIsRebuiltBeforeAnythingDrains`.
