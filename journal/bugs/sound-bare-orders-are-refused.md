# A stock Redis client's sound order is refused once if its group has a new owner, or has had 256 other marks

Status: open

Harm: stall

Meanwhile: Send it again on a new connection, as the answer says, or use `EV.ORDER`.

**Found by** the tester of the clients' fixes, a model. For marks and take-backs it is new in 0.15.0, as the cost of [another fix](late-bare-orders-act.md).

**How it shows.** Two connections marked different events of a calm cluster. 4 of 600 marks got `NO_MAJORITY` and a hang-up. Each resend worked.

**Cause.** An owner remembers only its own term's latest orders, and refuses a bare one that a forgotten order may have overtaken.

**What was weighed.** Nothing was built. Forgotten marks could merge into spans, which would spare those of other events. A new owner would need the orders' times in its group's log.

**Test.** `RecentOrdersTest.norDoAnotherConnectionsMarksOfOtherEvents` is expected to fail.
