# `hasEnded` could take twice its deadline

Status: fixed

**Found by** the simulator, in seeds 41000491 and 41000692, before it was released.

**Cause.** It fetched the map and then the ledger, each with a deadline of its own.

**Fix.** They share one. Both seeds fail without that, and pass with it.
