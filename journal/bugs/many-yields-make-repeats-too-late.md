# A late repeat of a saved put got `TOO_LATE` in a drained run that often used stand-ins

Status: fixed

**Found by** a tester of the known issues, a model, on 0.13.0.

**How it showed.** One slot's ranges went to its home and its stand-in by turns, 80 times. Once the run was closed, drained and past its retry window, 636 of 640 repeats got `TOO_LATE` in place of `FINISHED`. A span's ledger had 190 uncertain events.

**Cause.** A retired run keeps [at most 64 holes](guests-make-a-dense-run-uncertain.md) for each slot. Beyond that, neither group can tell the other's ranges from numbers that never came.

**Fix.** No event begins in both groups. So if their two counts add up to all the slot's numbers from the lowest to the highest, each of those began.
The client asks for the totals before it answers `TOO_LATE`, or gives a span's ledger with uncertain events (`ClosedTotals`). It works for runs that were retired by older versions too.

**Not chosen.** Keeping every hole would make a record that stays for good grow with its run. If the groups compared totals themselves, a span's events would have to pass from one group's count to the other's in one step.
The 64 holes stay, since they answer for a slot that skipped whole ranges, or whose other group is stopped.

**Cost.** One more round trip for such a put, and two for such a ledger.

**Tests.** `StandInEdgesScenarioTest.soDoesOneWhoseSlotChangedHandsMoreOftenThanItsGroupsRemember` and `aNumberThatSuchARunSkippedIsNotCalledFinished`.
