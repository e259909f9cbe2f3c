# New events used up the room that was kept for completing others

Status: fixed

**Found by** a tester of the fixes, a model. The fix of [bug 47](47-completing-fragments-refused.md) caused it, and no release had it.

**How it showed.** Run 1's farm was paused, and whole events filled the buffer. Run 100 had 200 events that lacked one fragment each. In 12 s, 1,160 more fragments of run 1 went in.
The 200 completing fragments then got `FULL`, and their events were marked `SPACE`.

**Cause.** All of run 1's new events counted as ahead of run 100's half-built ones. Each was built at once, so the next came first, and an event that comes first for 2 s is lent to whatever is owed.

**Fix.** New events are lent room only [for their own run's half-built ones](healthy-run-stops-the-last-resort.md). Nor does one begin while its group has events of the run that wait for a filter (`Front.lend`), so a farm that stops also stops the lending.

**Cost.** A full group lends to new events only once filters have claimed the run's last ones. See also [what is no longer saved](late-readout-in-another-run.md).

**Test.** `SkewedReadoutsScenarioTest.wholeEventsLeaveRoomToCompleteThoseOfAnotherRun`.
