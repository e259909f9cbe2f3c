# A delete that was reported as refused takes effect later

Status: fixed

**Found by** the follow-up tester, a model.

**How it shows.** A delete ended in `NO_MAJORITY`, and the gateway restarted while `on_outcome` ran. When the nodes returned, the event was deleted.

**Cause.** C++ and Python told a new loop the verdict of every claim that they held, answered or not. Java's loop has no such step.

**Fix.** They tell only verdicts without an outcome. The claim still counts as held, and takes a slot of the new loop until its callback returns.

**Test.** `NextLoopTest.aVerdictWhoseRefusalIsBeingReportedIsNotSentAgain`.
