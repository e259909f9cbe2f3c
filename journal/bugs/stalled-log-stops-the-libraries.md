# With a stalled log, the libraries don't reconnect

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** Standard error was a full pipe, and the gateway restarted. A C++ writer saved 125 of 1,000 fragments, and a Python loop finished no event.

**Cause.** They logged the trouble on the thread that had to dial again.

**Fix.** Python's worker logs on another thread, as its writer does. C++ leaves out a note of trouble while the log has no room. Losses are still printed.

**Test.** `it_dials_anew_although_its_log_is_stalled` in `ending_test.cpp`, and its like in `test_link.py`.
