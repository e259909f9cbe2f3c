# A stream of orders with short deadlines keeps a distant operator's order on the same run out

Status: open

Harm: stall

Meanwhile: give the repeated orders a timeout of over two of the distant operator's round trips, or pause them.

**Found by** the fixer of [the wider bug](near-orders-starve-a-distant-one.md), a model, which left it as a cost. Another model showed it in the simulator.

**How it shows.** One client repeats an order with a deadline of 0.5 s. An operator whose links lag by 0.3 s each way gets no order on that run through in 5 s.

**Cause.** A send waits for another ticket's turn for at most half of its own time, since that client may have died. It then voids that ticket.

**Not tried.** The hasty send could be refused in place of going first, once a turn has been cut short. A client that died in its turn would then fail other orders for two round trips.

**Test.** `DistantOperatorScenarioTest.alsoIfTheNearOrdersHaveShortDeadlines`, which is expected to fail.
