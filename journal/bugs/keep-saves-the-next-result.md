# A Java filter's keep saves another event's result

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** A handler wrote its results into one array. 85 of 200 kept events carried the next event's result, and every outcome was `OK`.

**Cause.** The client read the array only when it sent the keep, up to 192 ms later, and again at each resend. A loop starts the slot's next handler before that.

**Fix.** `Verdict`, `Claim.keep` and `act` copy the result at the call, as C++ and Python do.

**Cost.** One copy of at most 16 KiB for a keep with a result.

**Tests.** `ClaimTest.aKeepSavesItsResultAsItWasAtTheCall`.
