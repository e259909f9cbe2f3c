# A Python program hangs at its end if a generator or a `__del__` closes a busy watch

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A trigger that was a generator with `with client.watch_busy()`, and was left unfinished, never exited.

**Cause.** The interpreter has stopped all other threads by then, and `close` waited for one. So did a worker's `wait`, and up to 3.11 any call that dials, since it starts a thread.

**Fix.** Nothing waits for another thread, or starts one, once the interpreter is finalising. A watch then says busy, and a client's calls still work.

**Test.** `test_nothing_waits_for_a_thread_once_none_runs` in `test_ending.py`.
