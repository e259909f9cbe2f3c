# 77. Writers drop fragments at exit

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** C++'s `exit` during a `close` dropped nine tenths of the fragments with exit code 0, and after a timeout it hid the losses. A `forkserver` child dropped all, silently.
Python 3.12.2 couldn't dial at exit.

**Causes.** C++'s exit function skipped a writer that was closing, and only flushed the others. `multiprocessing` names a child's parent only after the child's imports. Each dial started a thread.

**Fix.**
- C++ waits for every writer that hasn't told its caller of its losses, even one that is being closed or destroyed. At the timeout it closes it, so each fragment gets its outcome.
  `quick_exit` and `std::terminate` do the same. Other threads and later destructors may still put, so from then on a put waits for its own outcome. An `exit` in `on_outcome` can't wait, and prints that.
- Python recognises a child that is still importing, and looks a name up on the same thread if none can start. One exit function, registered at import, closes all writers. One that is made
  later still flushes each put: Python never calls what an exit function registers.
- Java had a twin: its hook gave up silently when a callback took over a second. It now waits until the deadline, unless that callback is the one that exits, and prints a line if it gives up.

**Not taken.** Closing every C++ writer at exit would make other threads' puts throw, and so abort a program that was ending well.

**Cost.** One atomic read in C++'s `put`. The library chains a terminate handler. A Python writer is closed after the program's own exit functions, not among them.

**Tests.** `ending_test.cpp`, `test_ending.py`, and the two `anExit` scenarios of `WriterScenariosTest`.
