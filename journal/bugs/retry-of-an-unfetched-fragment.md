# In a full buffer, a retry of a saved fragment got `FULL`

Status: fixed

**Found by** the core tester, a model. It came with [the fix for resending a lost fragment](resend-of-a-lost-fragment.md).

**How it showed.** A node returned to a full buffer, had no room for its last payloads, and became an owner. Of about 4,600 identical retries, 140 got `FULL`, though each fragment read back intact.

**Cause.** An owner that lacked a payload in a repair treated its retry as a new fragment, so that the bytes would mend the copy. Every refusal of a new fragment then applied to it.

**Fix.** The answer to a retry never depends on the owner's copy. Mending is a separate question: the bytes go to the log if there is room now, and otherwise the answer is `SAVED` at once. A client's question by hash gets `SAVED` too.

**Cost.** In a buffer with no room at all, resending a fragment that has no intact copy doesn't mend it.

**Test.** `LostPayloadScenarioTest.aRetryThatHasNoRoomToMendItIsStillAnsweredAsSaved`.
