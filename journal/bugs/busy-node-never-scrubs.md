# A busy node never finds a rotten copy

Status: fixed

**Found by** seed 1087 on `270b6c41`, which failed `CopyDeadline`.

**How it showed.** No copy was late. A payload had rotted on `n0` by 17 s, and nobody read it there. That node began a scrub at 41.7 s, and had not reached the payload when the seed failed at 77.5 s.

**Cause.** Each step of the scrub waited for room to spare, without a bound. The node had none: its payloads waited for up to 1.4 s. 0.10.0 has the same rule.

**Fix.** A step waits 2 s at most for room. It reads up to 512 KB, so a saturated node scrubs at up to a seventh of the usual rate. A step still waits for an idle reader.
A pass over a large disk takes far longer than 60 s at either rate: that promise is for late copies, not for damage that nobody has seen.

**Test.** `BusyNodeCopiesScenarioTest.theScrubFindsARottenCopy`.
