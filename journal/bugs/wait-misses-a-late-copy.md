# On a busy machine, `cluster wait` missed a late copy

Status: fixed

**Found by** `NodeCommandsTest`, once, at a load of 80 on 32 cores. 0.11.0 has the same code.

**How it showed.** A put was saved and `cluster wait` ended, but one of the three disks lacked the fragment.

**Cause.** Two guesses about time, and it is not known which failed. A report counted as made when it arrived. And a follower was taken to get a put's entry within 0.5 s, so a later entry passed for one of a put after the wait began.

**Fix.** The command asks each node itself, so a report is known to have been made between the question and the answer. A copy must have every payload up to when it was seen to reach its owner's log.

**What did not do.** 0.12.0 allowed a report a second on its way to the controller, which left slower ones. Reading the clock after the status call would not have ended that: a slow answer then makes an old report look new.

**Tests.** `RestartSafetyTest` has a case for each guess. Without the fix, that of the late entry failed in one run of three: in the others something else held the wait up.
