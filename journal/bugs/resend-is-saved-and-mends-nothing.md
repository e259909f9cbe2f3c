# In a full buffer, a resend of a lost fragment gets `SAVED` and stores nothing

Status: fixed

**Found by** a model that audited the journal, and shown on real processes by another.

**How it showed.** All copies of ten fragments had rotted. Their resends got `SAVED`, so the readout could let go of the last good bytes. All ten still read as `DAMAGED`.

**Cause.** An owner with no room to mend its copy answered from its index. So it did to a client's question by hash, even with room.

**Fix.** An owner that has lost its copy says `SAVED` only once it has stored the bytes again, or has fetched a peer's and checked their hash. Until then the fragment's code is `UNVERIFIED`, and the client asks again. At the deadline it gets `NO_MAJORITY`.

**Rejected.** `FULL` is [never true of a saved fragment](retry-of-an-unfetched-fragment.md). Putting off the whole batch would hold up its new fragments.

**Wrong guess.** That the old test showed the bug, as its name said. Its 17 bytes found room and mended the copy. So did sixteen large fragments side by side, as each made room for the next.

**Cost.** Such a retry waits for a fetch. Rot that no read has met yet is still answered from the index, which is no different from rot that strikes just after the answer.

**Test.** `LostPayloadScenarioTest.aRetryThatHasNoRoomToMendItIsSavedOnlyOnceItHas`.
