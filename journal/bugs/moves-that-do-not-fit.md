# Moves that don't fit are never called off

Status: open

**Found by** the operator's tester, a model.

**How it showed.** Four nodes were 80% full, with the farm off. A drain of one filled the others and never ended. After `--undo` all four stayed at 96 to 100%, with the trigger paused. A node that was
down for 20 s and returned did the same. No data was lost, and the farm's draining should end it.

**Cause,** as read in the code. `Placer` retargets groups whatever the room. Nothing aims an unsettled group back at a voter that still holds all its data, so half-filled learners keep their space and wait for each other's.

**What is left.** A move should be called off when its leaver is back and not draining, and its learner has no room. That has not been tried yet.

**Tests.** `OverfullMovesScenarioTest.theBufferHasItsRoomBackOnceADrainThatDidNotFitIsUndone` is expected to fail.
