# One worker's late verdict stretches the next worker's lease past its bound

Status: fixed

**Found by** the tester who records clients' calls, a model.

**How it showed.** Two workers stalled on an event, and one sent its verdict late. A third claimed it for 30 s and died. It came back after 120 s, where the promised bound is 90 s.

**Cause.** `ClaimSelector.leaseFor` lengthened the lease of an event that had stalled its workers, whether or not the next one asked for that.

**Fix.** A claim says how long a lease it accepts. A plain claim accepts only the one that it names. A worker loop, whose leases `STALL` already let grow to 2 minutes or its longest hold, accepts that much.

**Not taken.** Without any lengthening, an event that stalls each new worker [never finishes](../decisions/loop-promises.md). A cap of 30 s more would keep the bound only while no owner changes.

**Cost.** Four bytes in each claim. A program that claims by itself has to lengthen its own leases.

**Tests.** `LengthenedLeaseTest`, which was expected to fail, and `ClaimRulesTest.lateVerdictGetsASuspectOneLongerLeaseInALoop`.
