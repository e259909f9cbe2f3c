# An order that reached a gateway late undid a later one

Status: fixed

**Found by** the orders tester, a model.

**How it showed.** A leave-out timed out at its client, while a frozen gateway's socket or a lagging link held it. The operator put the subdetector back
by another way, and got `OK`. Then the leave-out arrived, and the subdetector's fragments got `EVENT_CLOSED`, ten times of ten. A library's `change_run` came back likewise.

**Cause.** The order's [ticket](old-order-comes-back.md) and deadline began when the gateway read it. The gateway also went on resending for a client that had hung up.

**Fix.** The gateway uses a ticket only if its client still waited after the ticket was issued (`RelayedOrderCall`). Any order that follows the client's giving up then voids it.

| The order comes | The gateway learns that the client waits |
|---|---|
| In `EV.ORDER`, as from both libraries | By asking it, which also gives the client's deadline (`OrderDialogue`) |
| Bare | From its connection's being open 5 ms later (`OpenConnection`). That covers a frozen gateway, and one that is cut from the cluster, but [not every lagging link](bare-order-arrives-late.md) |

| Command | Why a late one is harmless |
|---|---|
| `EV.OPEN`, `EV.CLOSE`, `EV.CHANGE`, `EV.EXPECT`, `EV.INCOMPLETE`, `EV.DISCARD` | The above |
| `EV.TAKEBACK` | The same, with the claim's token in place of a ticket. It used to end whichever claim the event had by then |
| Puts | A fragment is written once |
| Renewals and verdicts, `EV.HOLDS`, `EV.TELL` | They name a token or a loop, which no later claim or loop has |
| `EV.CLAIM`, `EV.WORK` | They start leases that nobody holds, as when a reply is lost |

**Not chosen.** A deadline by the gateway's clock, sent with the order, does nothing for a program that is interrupted or killed within its 30 s.

**Cost.** A bare order takes 5 ms longer, and a close or discard a few times that. One whose client hangs up without waiting for the reply is no longer carried out.
A library's order takes one more round trip to the gateway, and a close or discard two or more. Those counted against the gateway's `--timeout`, [at first](ready-without-end.md). Puts and claims are untouched.

**Test.** `LateOrdersTest`.
