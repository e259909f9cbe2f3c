# A child survives `terminate` if threads make its first writers at once

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** 3 of 540 such children of `multiprocessing` saved their fragments and lived on.

**Cause.** `functools.cache` is no lock, so several threads each set up a guard of SIGTERM. One guard took the signal's mark, and another was asked whether to die.

**Fix.** A lock for each process. The other threads wait for it, so none puts before the guard stands.

**Test.** `test_a_child_whose_threads_make_its_first_writers_at_once` in `test_ending.py`.
