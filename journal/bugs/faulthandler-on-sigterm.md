# `faulthandler` on SIGTERM gets in the way of a child's writer

Status: duplicate

That fix was taken out in 0.10.0, as it rewrote the interpreter. A chaining `faulthandler` that is older than the writer loses the buffer again: [a limit](odd-endings-of-python-lose-the-buffer.md).

**Found by** a tester of the fixes, a model. Two fixers, models, found the second and the third case.

**How it showed.** A child of `multiprocessing` called `faulthandler.register(SIGTERM, chain=True)`, and was terminated.

- If it did so after it made its first writer, it lived on. Nothing was lost.
- If it did so before, it died at once, and its writer's fragments were neither saved nor reported.
- With those two mended, 2 of some 30 children died of SIGSEGV inside the dump, with the same loss.

**Cause.** `faulthandler` puts back the action that it found, raises the signal, and sets its own again. In the first case that wiped out the mark which the library's handler left in the action. In the second it found the real default.
And it reads the stacks of running threads without a lock, as a writer's are.

**Fix.**

- The handler is `pthread_setconcurrency`. glibc stores its argument and never uses it, so the mark lies outside the action.
- A child's first writer registers an older `faulthandler` anew, over the library's handler. A helper that the child forks gets the real default back under it.
- In such a child the dump on SIGTERM covers the interrupted thread, even one that hangs. All threads follow, under the interpreter's lock, if the signal ends the child.

**Not taken.** Running the older handler after the writers have closed gives no dump of a child that hangs with the interpreter's lock. `gc.get_referents` finds an older registration's file on 3.10 to 3.12, but not on a recent 3.13.

**Cost.** An older registration dumps to standard error, whatever its file was. A child that survives SIGTERM dumps one thread. Native code that sets the concurrency level to 15 after the first writer is taken for the signal.

[The fix of two more cases](faulthandler-by-name-or-on-musl.md) has replaced that handler.

**Tests.** In `test_ending.py`, those with `faulthandler` in their names, and `test_a_child_whose_c_library_stores_no_concurrency_level`.
