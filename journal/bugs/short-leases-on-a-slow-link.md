# Short leases run out while their replies queue on a slow link

Status: fixed

**Found by** the links' tester, a model. It is a gap in [the pacing of claims](filters-claims-on-a-slow-link.md), and was worse before that.

**How it showed.** Behind 50 Mbit/s, 32 filters of one gateway call `EV.CLAIM COUNT 48 LEASE 500` on a backlog of 80 KB events. In 80 s, 339 claims were empty,
and the filters got a fifth of what the link carried. With leases of 1 s they got three fifths, and with 30 s nearly all.

**Cause.** `ClaimWindow` aimed at a queue of 1 s, and shrank only after 1.5 s, whatever the lease. `ClaimScheduler` hands out no grant that is older than its lease, so the call asked again and ended empty.

**Fix.** The queue is at most half the shortest lease among the calls. A slow node must not shrink the window, which calls with long leases share.
So a request that is older than that is followed by a ping, and is judged by the whole second if the ping's answer comes first.
A call that reaches its deadline after a grant that came too late fails with `NO_MAJORITY`, and isn't told that nothing is ready.
The same filters now get 95% of what the link carries, with no empty claim.

**Cost.** Pacing is as before for leases of 2 s or more. With a shorter one, a late request costs a ping, and on a slow link the calls beside it get fewer events at a time too.

**Tests.** In `SlowLinkTest`: `claimsShrinkUntilTheirRepliesComeWithinTheLease`, `aShortLeaseIsServedBesideLongOnesThatFillTheLink`,
`aClaimWhoseEventCannotArriveWithinTheLeaseIsNotToldThatNothingIsReady` and `aSlowNodeOnAFastLinkShrinksNoClaimWithAShortLease`.
