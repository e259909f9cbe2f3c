# Puts that a client denied by itself kept their credit

Status: fixed

**Found by** a reviewer, a model, by reading, and shown on real processes by a tester, a model.

**How it showed.** For 5 s another cluster answered at the seeds' addresses. After every later pause, puts of 50 KB took 4 s on the idle cluster.

**Cause.** While most seeds deny it, a client answers its own calls without sending them. Those answers passed the window by, so the puts stayed booked, and the next link waited for their answers in place of asking for credit.

**Fix.** The window hears those answers too.

**Test.** `SeedCheckTest.putsThatWereDeniedKeepNoCredit`.
