# Each reconnect of a C++ or Python worker begins its claims' longest hold anew

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** With a reset every 6 s, a hung handler kept its event for over 75 s, under a longest hold of 8 s.

**Cause.** `EV.HOLDS` didn't say how old the claim was. A waiting verdict's time began anew in the same way.

**Fix.** The libraries say how long ago the claim or its verdict came, and the gateway counts from then.

**Cost.** These libraries need a gateway of their own version or later.

**Tests.** `RemoteLoopTest.anAdoptedClaimIsRenewedOnlyForTheRestOfItsLongestHold`, and `NextLoopTest` for what the libraries send.
