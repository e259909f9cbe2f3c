# A bare order is as old as its connection

**Problem.** A stock Redis client's order carries no time, and [could undo a later one](../bugs/bare-order-arrives-late.md). That had been argued to be unpreventable, since a late order and a fresh one look alike.
But the gateway may refuse both, with an answer after which the manual says to resend. Only the client that still waits does so.

| To tell that another order came between | Verdict |
|---|---|
| The gateway's map version at the connection's opening | A put-back of a subdetector that was never left out changes no version, and that is the very case. The gateway's map may also be stale, which would refuse fresh connections |
| A ticket fetched at each opening | A round trip to the controller for every readout and worker, which races with the later order |
| A time for each setting in the map | A stored format, and a commit for orders that change nothing |
| **The connection's age, sent with the ticket** | Chosen. The controller subtracts it from the ticket's time, so no clocks are compared (`RecentOrders`) |

Only the last was built. The controller remembers in memory, so after a change of its owner it refuses one order of each older connection.
A slow reply to the gateway makes a connection look older, which can only refuse too much.

**The wait of 5 ms for a hang-up stays.** It was meant to go. But a frozen gateway accepts a connection late, so that its age says nothing, and closes, marks and take-backs have no setting to compare.

The simulator has no gateway, so this rule is tested by `RecentOrdersTest` and on real nodes by `LateOrdersTest`.

In an `EV.ORDER`, each group's first `READY` doesn't count against the gateway's `--timeout`, but those of retries do.
