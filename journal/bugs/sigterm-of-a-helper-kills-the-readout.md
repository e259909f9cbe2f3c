# Terminating a freshly forked helper kills the readout, and a paused child outlives SIGTERM

Status: fixed

**Found by** the libraries tester, a model. Both came with [the fix for pools](pool-ends-writers.md), and were in no release.

**How it showed.** A readout that was a child of `multiprocessing` forked a watchdog and terminated it at once. The readout died of SIGTERM in 6 of 6 runs. A child that had imported NumPy, and was stopped, terminated and continued, sometimes lived on.

**Cause.** `faulthandler`'s handler woke a thread through a pipe. Just after a fork that pipe is still the parent's. And on a thread that Python doesn't know, the handler writes nothing.

**Fix.** The handler is the C library's `sigignore`. It changes the signal's action, which is each process's own, from any thread. A thread looks at the action every 20 ms. It also puts the handler back if the program has had its own for a while.

**Not taken.** Blocking the signal around forks mends only the first fault. `faulthandler`'s dump of all threads reads their stacks without a lock. With `SA_RESETHAND` a second SIGTERM would kill at once.

**Cost.** Such a child wakes 50 times a second. It works only on Linux. Native code that ignores SIGTERM through `sigaction` without flags, after the child has made a writer, is taken for the signal. Python's `signal` and C's are not.

**Tests.** In `test_ending.py`: `test_a_helper_that_is_terminated_as_it_is_forked_dies_alone`, `test_a_child_whose_sigterm_reaches_a_native_thread` and `test_a_child_that_ignores_sigterm_lives_on`.
