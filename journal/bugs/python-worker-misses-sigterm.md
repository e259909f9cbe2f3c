# A busy Python worker misses SIGTERM

Status: fixed

**Found by** the tester of a long run, a model.

**How it shows.** 17 of 231 filters were still claiming 6 s after the signal.

**Cause.** Python runs handlers only on its main thread. A signal doesn't always wake that, and `Worker.wait` slept without a timeout.

**Fix.** On the main thread, the library's waits for workers, writers, watches, replies and other threads' calls wake ten times a second. Blocking signals in the library's threads was not chosen, as a handler's child processes would inherit that.

**Test.** `test_its_wait_runs_the_handler_of_a_signal_that_another_thread_took` in `test_worker.py`.
