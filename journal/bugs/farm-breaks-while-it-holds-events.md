# A farm that breaks mid-run quarantines the healthy events that it held

Status: open

**Found by** a tester of the fixes, a model.

**How it showed.** Three worker loops filtered a backlog, and from one moment every handler raised. 35 s later 52 healthy events were in quarantine, though none was finished since the first failure.

**Cause.** A worker counted as proven if it had finished an event since the suspect's first failed claim was *granted*. A busy loop nearly always has. The manual asks for a finish since that claim *failed*.

**What was tried.** `24a8e0cd` recorded the group's newest token at an event's first failure, and asked that a finish had seen a newer one. The tester's script then quarantined nothing.
But a deadly event whose group had nothing left to finish had to wait for the rule of the sole failure, and two of them for about an hour. Cases of `ArchiverTest` timed out, so it was undone.

**What is left to try.** Order finishes and failures by their place in the log, so that a finish before the group's next claim counts too.

**Test.** `ClaimRulesTest.farmThatBrokeWhileItHeldAnEventIsNoEvidenceAgainstIt` is expected to fail.
