# A Python writer closes itself in a child that a daemon thread forked

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** In a `multiprocessing.Pool`, `put` raised "the writer is closed" in each worker that replaced another.

**Cause.** A child's writer is closed once only daemon threads are left. The child's main thread inherits that mark from the thread that forked.

**Fix.** The main thread counts for as long as it lives, whatever its mark.

**Cost.** None.

**Test.** `test_a_child_of_a_daemon_thread_keeps_its_writer_until_it_ends` in `test_ending.py`.
