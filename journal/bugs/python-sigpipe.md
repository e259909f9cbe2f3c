# A gateway's restart kills a Python readout that has SIGPIPE at its default

Status: fixed

**Found by** the libraries tester, a model.

**How it showed.** After `signal(SIGPIPE, SIG_DFL)` the readout died of that signal in 3 of 3 runs, with 1 of 501 fragments saved.

**Cause.** The library relied on Python's ignoring it.

**Fix.** A thread blocks the signal while it uses a connection, and discards one that came. `MSG_NOSIGNAL` would not cover TLS.

**Cost.** Three system calls for each call or batch. A writer's `put` makes none.

**Test.** `test_a_lost_connection_raises_no_sigpipe` in `test_link.py`.
