# After a salvage of the controller, closed blocks forgot their last events

Status: fixed

Harm: wrong answer

**Found by** the tester of the operator's tools, a model, before 0.18.0's release.

**How it showed.** At any time after one salvage of the controller, a close that named another last event got `OK`. And while a run that had closed at an event held events, idle nodes wrote 4 to 25 times as much.

**Cause.** From level 15 the map keeps closed endings, and a group doesn't. After a salvage, groups compare their settings with the map's, so they always differed. The controller then revised the run, which dropped its blocks' endings and left the run's own, for ever.

**Fix.** Only the endings under way are compared, and a restored close keeps last events as any close does.

**Test.** `ForgottenRunScenarioTest.aLaterRunKeepsItsLastEventsAndLeavesTheMapAlone`.
