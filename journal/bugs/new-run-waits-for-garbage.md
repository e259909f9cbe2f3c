# A new run gets `NO_MAJORITY` in a buffer that is 35% full

Status: fixed

**Found by** the tester of storage and room, a model, on 0.13.0.

**How it showed.** On nodes of 128M with uncollected garbage, every put of a new run of 8 stages was refused for four minutes.

**Cause.** Its stages' reserves needed more free segments than a node collects unasked. The owner then answered as if it had not heard of the run.

**Fix.** A node collects garbage for the reserves that open runs still lack (`AwaitedStages`). They are no longer asked for twice over. Until then a put gets `FULL`.

**Test.** `NewRunRoomScenarioTest`.
