# On a busy machine, `cluster wait` missed a late copy

Status: fixed

**Found by** `NodeCommandsTest`, once, at a load of 80 on 32 cores. 0.11.0 has the same code.

**How it showed.** A put was saved and `cluster wait` ended, but one of the three disks lacked the fragment.

**Cause.** Two guesses about time, and it is not known which failed. A report counted as made when it arrived. And a follower was taken to get a put's entry within 0.5 s, so a later entry passed for one of a put after the wait began.

**Fix.** A report is allowed a second on its way. A copy must have every payload up to when it was seen to reach its owner's log.

**Tests.** `RestartSafetyTest` has a case for each. Without the fix, the second failed in one run of three: in the others something else held the wait up.

**Left.** A report or a status call that takes over a second can still hide such a copy. `WaitCommand` should read its clock after that call.
