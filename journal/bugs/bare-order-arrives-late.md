# A stock Redis client's late change of a setting undoes one that was made since it connected

Status: fixed

**Found by** the orders tester, a model. It is what is left of [late orders through a gateway](late-order-through-a-gateway.md).

**How it shows.** A link holds `EV.EXPECT ... NO` until its client has timed out, and the operator has put the subdetector back by another way. The command then
arrives well ahead of the client's hang-up, or the client keeps its connection after a timeout. The subdetector is left out again, and its fragments get `EVENT_CLOSED`.

**Why it seemed that no gateway could prevent it.** Take two histories. In one, a client sends the leave-out and gives up, the put-back succeeds, and the link delivers the leave-out at time t.
In the other, the put-back succeeds, and then a client sends the same leave-out, which arrives at t, and waits. The manual promises the second its `OK`.
The command carries no time, and a Redis client sends nothing while it waits. So the gateway gets the same bytes at the same times in both, for as long as the hang-up is held, and must act in both.

**Tried.** The gateway drops an order whose client has hung up, which ends the cases where the hang-up arrives with the order. Waiting longer for it only moves the bound.
To refuse bare orders would break every program that gives them.

**Fix.** The controller [refuses it in both](../decisions/age-of-a-bare-order.md), and only the client that waits sends it again.

[Other late orders](late-bare-orders-act.md) are a bug of their own.

**Test.** `LateOrdersTest.aBareOrderThatArrivesWithoutItsHangUpUndoesNothing`.
