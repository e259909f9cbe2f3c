# An endless timeout raises `OverflowError`, and a relative `ca_file` breaks after `chdir`

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** Python's `timeout_s=math.inf` failed at the first call. A program that changed its folder couldn't dial again.

**Causes.** Python's locks and sockets take no endless timeout. Both libraries read the authority's file at each dial, by the path as it was given.

**Fix.** Python caps the timeout at 10^9 s, as C++ already capped its own. Both make the path absolute when the client is made.

**Cost.** None.

**Tests.** `test_a_timeout_may_be_endless` in `test_link.py`, and the `relative_ca_file` cases in `test_client.py` and `client_test.cpp`.
