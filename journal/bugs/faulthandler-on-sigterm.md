# `faulthandler` on SIGTERM gets in the way of a child's writer

Status: open

**Found by** a tester of the fixes, a model. The fixer, a model, found the second case.

**How it showed.** A child of `multiprocessing` called `faulthandler.register(SIGTERM, chain=True)`, and was terminated.

- If it did so after it made its first writer, it lived on. Nothing was lost.
- If it did so before, it died at once, and its writer's fragments were neither saved nor reported.

**Cause.** `faulthandler` puts back the action that it found, raises the signal, and sets its own again. In the first case that wipes out the mark which the library's handler leaves in the action. In the second it found the real default.

**Why it stays.** These were thought through, not built:

- The handler must be a function of the C library, as the package has no native code. Those that would leave a mark elsewhere, such as `umask` or `srand48`, change what the program uses.
- Wrapping `register`, to chain to a handler of Python's, fails for a child that hangs in native code, which is what `faulthandler` is for. It also misses a call that came before the import.
- Nothing tells whether a native handler that is already there will end the process. Closing the writers ahead of it would break a program that means to go on.

**Tests.** `test_a_child_whose_faulthandler_passes_the_signal_on` and `test_a_child_whose_faulthandler_is_older_than_its_writer` in `test_ending.py` are expected to fail.
