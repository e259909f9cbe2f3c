# 78. `close` in a signal handler hangs for good

Status: limit

`Thrower` was taken out in 0.10.0. Python's `close` and C++'s `try_close` work in a handler, and C++'s `close` can hang there again: [the proof](cpp-close-in-a-signal-handler.md).

**Found by** the connectors tester, a model.

**How it showed.** A SIGTERM handler called `close`, which never returned if the signal had interrupted `malloc` (C++) or a log line (both).

**Causes.** The sending thread freed a deque's node that the constructor's thread had allocated, and logged under the log's lock. The handler itself allocated, to throw. And `close` waited with no deadline.

**Fix.**
- The C++ sender is made on its own thread, and logs with `writev`. Python's writer and busy watch log through a thread of their own.
- Every `throw` calls `malloc`. So `Thrower` has another thread build the exception, and the caller throws it through the C++ ABI. What `on_outcome` threw can only be
  rethrown, which allocates, so that thread first makes sure that no arena is locked.
- Past its deadline, `close` waits only while outcomes keep being reported. Then it raises `UNKNOWN`. That covers what can't be avoided: a callback that blocks, or all threads sharing one arena,
  for which C++ has exceptions built beforehand.

**Not taken.** Blocking signals in `put` would cost two system calls a fragment, and not help when the program's own `malloc` is interrupted.

**Cost.** One more thread for each writer, and in Python for each watch. C++'s lines go to file descriptor 2, not through `std::cerr`.

**Tests.** `ending_test.cpp` holds the allocator's lock through `malloc_stats`. Also `aCloseEndsInAHandlerThatInterruptedALogLine` in `WriterScenariosTest`, and the callback case in `test_writer.py`.
