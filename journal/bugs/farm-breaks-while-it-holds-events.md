# A farm that breaks mid-run quarantines the healthy events that it held

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** Three worker loops filtered a backlog, and from one moment every handler raised. 35 s later 52 healthy events were in quarantine, though none was finished since the first failure.

**Cause.** A worker counted as proven if it had finished an event since the suspect's first failed claim was *granted*. A busy loop nearly always has. The manual asks for a finish since that claim *failed*.

**Fix.** An event records its group's newest token at its first failure, and a finish must have seen a newer one. The stored field keeps its place and size. An event that first failed under an older release keeps its claim's token there.

**Cost.** A finish between the failure and the group's next claim doesn't count. A deadly event whose group has nothing left to finish waits for the rule of the sole failure. Two of them at a run's end wait about an hour.

**Tests.** `ClaimRulesTest.farmThatBrokeWhileItHeldAnEventIsNoEvidenceAgainstIt`. `ClaimScenarioTest.quarantineNeedsThreeWorkers` had relied on the bug: its healthy event is now finished after the first failure, with the same workers and assertions.
