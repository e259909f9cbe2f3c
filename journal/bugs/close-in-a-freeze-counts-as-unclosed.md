# A writer that closes while its gateway is frozen is listed as unclosed

Status: fixed

**Found by** a [tester of 0.10](../measurements/tests-of-0.10.md), a model.

**How it shows.** A gateway was frozen for 6 s. A Python writer with all its fragments saved closed 3 s into that, and the summary listed it for good. One that closed at the freeze's start was not listed. Nothing is lost.

**Cause.** Its idle greeting timed out, so it hung up. Its next connection waited for the answer to `CLIENT SETNAME`, and so never sent `CLOSED`.

**Fix.** In both libraries, a late answer to a greeting no longer ends the connection, as long as the gateway's machine has acknowledged the greeting. `CLOSED` then waits in the same socket.
Python writers that closed 0, 3 and 8 s into a real gateway's freeze were not listed, and a connection that was dropped was.

**Not taken.** Sending `CLOSED` on a new connection without waiting fails under TLS, whose handshake needs the gateway.

**What no gateway can tell** from a death is a close that never reaches it: over a cut link, or after a batch's timeout has ended the connection. That is [a limit](record-of-writers-has-bounds.md).

**Tests.** `a_close_reaches_a_gateway_that_owes_an_answer`, in `test_sign_off.py` and `writer_test.cpp`.
