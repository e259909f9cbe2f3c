# A replay exits with 0 for events that it did not put

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** A partial stream was replayed and filtered, and then the whole run. That exited with 0, though filters got 400 of 1,600 fragments. Another run's files passed likewise.

**Cause.** The replay inferred from the run's counts what its finished events had held, which [can't be done](replay-cannot-vouch-for-finished-events.md).

**Fix.** The inference is deleted. A replay succeeds only if every fragment in its files gets `SAVED`.

**Cost.** A repeat after the retry window puts the rest, but exits with 1.

**Test.** In `ReplayTest`: `aPartialStreamDoesNotVouchForAWholeOne` and `aRepeatPutsTheRestAndNamesTheEventsThatItCouldNotPut`.
