# A mass resend that outruns the disk gets `SAVED` over rot that nobody has found

Status: open

Harm: wrong answer

Meanwhile: If disks may have been damaged, resend a few MB at a time, or read the fragments first.

**Found by** the fixer of [repeat-is-saved-over-rot](repeat-is-saved-over-rot.md), a model, as what that fix leaves.

**How it shows.** It takes all of these. Every copy of a fragment has rotted unnoticed, which is beyond what its first `SAVED` promised. It is sent again among so many repeats that its owner's disk is 250 ms behind with their reads. And none of those reads has failed in the last minute. It then gets `SAVED` unread.

**Cause.** The owner can neither read nor rewrite such a resend in time, and [a resend that is held up](mass-resend-overloads.md) costs other runs their puts.

**What was tried.** A build in which every repeat waits for its read. With reads of 100 ms, 64,916 of 160,000 repeats then ended as `UNKNOWN`, which breaks `RETRY` for intact fragments. [The decision](../decisions/checksums.md#repeats) has the figures.

**Test.** `RepeatCheckerTest.theFirstDamageIsFoundThoughTheDiskIsOutrun` is expected to fail.
