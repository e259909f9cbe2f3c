# In a full buffer, a retry of a saved fragment got `FULL`

Status: fixed

**Found by** the core tester, a model. It came with [the fix for resending a lost fragment](resend-of-a-lost-fragment.md).

**How it showed.** A node returned to a full buffer, had no room for its last payloads, and became an owner. Of about 4,600 identical retries, 140 got `FULL`, though each fragment read back intact.

**Cause.** An owner that lacked a payload in a repair treated its retry as a new fragment, so that the bytes would mend the copy. Every refusal of a new fragment then applied to it.

**First fix.** The answer to a retry never depended on the owner's copy. That [answered `SAVED` for a fragment that nobody had](resend-is-saved-and-mends-nothing.md).

**Fix.** Without room, the owner fetches a peer's copy into its cache, and then answers `SAVED`. It never answers `FULL`.

**Test.** `LostPayloadScenarioTest.aRetryThatHasNoRoomIsSavedIfAPeerHasAnIntactCopy`.
