# A writer that closes while its gateway is frozen is listed as unclosed

Status: open

**Found by** a [tester of 0.10](../tests-of-0.10.md), a model.

**How it shows.** A gateway was frozen for 6 s. A Python writer with all its fragments saved closed 3 s into that, and the summary listed it for good. One that closed at the freeze's start was not listed. Nothing is lost.

**Cause.** Its idle greeting timed out, so it hung up. Its next connection waited for the answer to `CLIENT SETNAME`, and so never sent `CLOSED`.

**Tried.** Nothing. Sending `CLOSED` without waiting would cover a freeze, but not a cut link: no gateway can tell such a close from a death.

**Test.** `test_a_close_reaches_a_gateway_that_owes_an_answer` in `clients/python/tests/test_sign_off.py`, which is expected to fail.
