# The end of a `multiprocessing.Pool` loses its writers' fragments in silence

Status: fixed

Since 0.10.0 the main thread sets a handler, and in a pool whose writers are made on other threads each put waits. A pool's end still saves. Other children that are terminated are [a limit](odd-endings-of-python-lose-the-buffer.md).

**Found by** the clients tester, a model.

**How it showed.** With `with Pool() as pool:`, 4,000 puts returned, and 0 to 1,983 were saved. The exit code was 0.

**Cause.** Leaving that block sends the children SIGTERM, as the parent's exit does to daemons. A child's writers were closed only when its threads ended.

**Fix.** A child that makes a writer, and has no handler for SIGTERM, closes its writers on that signal, and then dies of it.

**Not taken.** A handler of `signal` can be set only by the main thread, and runs only when that leaves native code, so `terminate` could hang. `faulthandler`'s was used first, and [had other faults](sigterm-of-a-helper-kills-the-readout.md).

**Cost.** A thread in such a child. `terminate` takes until the outcomes are in, at most a timeout for each writer, and waits for native code that holds the interpreter's lock. Puts meanwhile raise.

**Tests.** `test_a_child_of_a_pool_that_ends` and `test_a_child_that_is_terminated_in_native_code_with_a_threads_writer` in `test_ending.py`.
