# A client that repeated orders on a run kept a distant operator's order out

Status: fixed

**Found by** the orders tester, a model. It came with [the tickets](old-order-comes-back.md), and was in no release.

**How it showed.** One gateway repeated a put-back. Through another, whose links lagged by 0.15 s each way, five of six orders on that run ended in
`UNKNOWN` on a healthy cluster. With other lags they ended in `NO_MAJORITY`.

**Cause.** A ticket is void once a later one has been spent on its subject. The near client spent one in every round trip of the distant one.

**Fix.** `OrderTurns`: a ticket that replaces a void one has a turn, and later tickets on its subject wait at the node until it is back. The turn lapses after
twice the last round trip. What voids a ticket is unchanged, so no late send gains anything.

**Not chosen.** To let only a call's own sends void each other would bring back the late order of a client that was killed. Narrower subjects,
such as one subdetector, only make it rarer.

**Cost.** A contested order takes one more round trip, and the others on its subject wait for that. None waits for more than half of its time, since the turn's client may have died.
What that lets orders with short deadlines do is [an open bug](hasty-orders-starve-a-distant-one.md).

**Test.** `DistantOperatorScenarioTest`.
