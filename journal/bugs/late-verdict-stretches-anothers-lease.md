# One worker's late verdict stretches the next worker's lease past its bound

Status: open

Harm: stall

Meanwhile: the event comes back within two minutes, or at once with `take-back`.

**Found by** the tester who records clients' calls, a model.

**How it shows.** Two workers stalled on an event, and one sent its verdict late. A third claimed it for 30 s and died. It came back after 120 s, where the promised bound is 90 s.

**Cause.** `ClaimSelector.leaseFor` lengthens the lease of an event that has stalled its workers, whether or not the next one asks for that.

**No fix has been tried.** Without that rule, an event that stalls each new worker [never finishes](../loop-promises.md). A claim could say how long a lease it accepts.

**Test.** `LengthenedLeaseTest` is expected to fail.
