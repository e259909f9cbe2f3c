# A replay waits for room that its own events hold

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** A replay of a partial stream filled its run's share, or the buffer, and never ended.

**Cause.** It marked a batch's events only once all the batch was put, and no filter takes an unmarked event.

**Fix.** Each event is marked as soon as its own puts are saved.

**Test.** `ReplayTest.itNeverWaitsForRoomThatItsOwnUnmarkedEventsHold`.
