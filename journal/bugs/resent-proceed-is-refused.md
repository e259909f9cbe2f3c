# An order that was in force got `INVALID`

Status: fixed

**Found by** a tester of the fixes, a model. It came with [`EV.ORDER`](late-order-through-a-gateway.md), and was in no release.

**How it showed.** The manual's example lost its connection before the last reply. redis-py resent `EV.PROCEED` on a new one and got `INVALID`, although the leave-out had acted, six times of six.

**Cause.** The gateway took an `EV.PROCEED` without a waiting order for a mistake. It can't know what an earlier send did.

**Fix.** The answer is `UNKNOWN`, also on a connection whose own order has ended, since a pool may resend there.

**Test.** `LateOrdersTest.aProceedThatIsResentOnANewConnectionIsNotRefused`. Its neighbour had demanded the wrong answer, and now demands `UNKNOWN`.
