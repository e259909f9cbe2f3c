# A distant client's close got `READY` without end

Status: fixed

**Found by** a tester of the fixes, a model. It came with [`EV.ORDER`](late-order-through-a-gateway.md), and was in no release.

**How it showed.** With a round trip of 2.2 s, or of 0.3 s and one stall, a close still got `READY` after 20 s. Python's `close_run` and `discard_run` timed out on a healthy cluster.

**Cause.** Only a group's sender looks at deadlines, and the call was away from it at nearly every sweep. A check alone would have left these orders `UNKNOWN`:
each poll of a close or discard cost a round trip to the client, and two such trips used up the gateway's 4 s.

**Fix.** In `RelayedOrderCall`:

- The call checks its deadline whenever the client has answered.
- A close or discard that has begun is polled without asking the client. Neither can be undone, so those sends change nothing.
- The first question of each group's call is not counted against the deadline. The client's own deadline still bounds the ticket. A bare order names none, and gets no more time.

**Cost.** The order of a library that is killed can begin until the library's deadline, and no longer only within the gateway's 4 s. It still undoes no later order. Puts and claims are untouched.

**Test.** `RelayedOrderTest`. On a real cluster with a round trip of 2.2 s, a close now takes 4.5 s, and a discard of 20,000 events 6.7 s.
