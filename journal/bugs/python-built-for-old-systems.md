# A writer never connects on a Python that was built for old systems

Status: fixed

**Found by** the libraries' fixer, a model, who ran the tests on conda-forge's Python 3.12.2.

**How it showed.** Every fragment ended in `UNKNOWN`, with "module 'socket' has no attribute 'TCP_USER_TIMEOUT'".

**Cause.** Python has that name only if the headers of its build had it. The library has used it since [a gateway's machine dropped packets](gateway-machine-drops-packets.md).

**Fix.** The library has Linux's number itself. Its other socket options are far older.

**Cost.** None.

**Test.** `test_a_python_that_was_built_for_old_systems_connects` in `test_link.py`.
