# A repeated replay succeeds though a filter got only part of an event

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** A replay was killed inside an event of 99 fragments, from a run of 100 subdetectors. The event timed out, and a filter finished it with one. Past the retry window, the repeat exited 0.

**Cause.** [An earlier fix](73-replay-cannot-be-repeated.md) took every event that is incomplete in the archive as the explanation for one of the run's incomplete events, also one that it couldn't put any more.

**Fix.** Only events that this replay saw go on incomplete explain that count. Each does so once, where one that was both closed and incomplete in the archive had counted twice.

**Cost.** [More replays end in doubt](replay-cannot-vouch-for-finished-events.md).

**Tests.** `ReplayTest.alsoIfTheArchiveLacksAnotherFragmentOfThatEvent`, and `theEventsThatARepeatMarksItselfRaiseNoDoubt` for the other side.
