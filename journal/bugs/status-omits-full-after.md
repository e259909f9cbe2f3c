# No finding told of the events that `--full-after` gave up

Status: fixed

**Found by** the operator's tester, a model, on three nodes.

**How it showed.** A readout died, and the farm got 2,908 events as incomplete for `SPACE`. None of 146 statuses said that any had been given up, so the history didn't either.

**Cause.** Owners counted only the events of `--incomplete-after` as timed out.

**Fix.** They count those of both timeouts. The advice names whichever of the two the open runs have set. A count for each would have changed every report's layout.

**Tests.** `RunSurveyTest.eventsThatAreGivenUpForSpaceCountAsTimedOut` and `RoomFindingsTest.theAdviceForTimeoutsNamesThoseThatAreSet`.
