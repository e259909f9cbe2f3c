# A new owner didn't know that a waiting event had been lent room

Status: fixed

**Found by** the space fixer, a model, as a limit of [its fix](lent-event-waits-unseen.md).

**How it showed.** A late readout built an event from the reserves while the farm was paused, and the group's owner died. The other groups then gave up events that the readout would have completed.

**Cause.** Loans are not in the log. To the new owner the event was younger than the clog, so it didn't count as something to claim.

**Fix.** An owner that takes over a full group counts all its events as older than the clog (`Fronts.dateBackHeldEvents`), as it does those from a checkpoint.
That covers the lent events that are still half built too.

**Cost.** One pass over the group's events. If the group became full after another node did, its younger events may put off that node's last resort until they are filtered.

**Test.** `SkewedReadoutsScenarioTest.norWhileOneOfThoseWaitsForAPausedFarm`, in which the owner dies.
