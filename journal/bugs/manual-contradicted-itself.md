# The manual contradicted itself in 14 places

Status: fixed

**Found by** a model that listed what the documents promise.

**Cause.** One page was rewritten with a change, and another that said the same was not. Each is settled by what the code does.

| The pages differed on | Settled |
|---|---|
| A rollback beside a late node | It loses nothing since [bug 4](04-rollback-and-a-late-witness.md) |
| The default retry window | 5 minutes, cut to 15 s only when its room is needed |
| `FULL` for a repeated put | Only an overload gives it. The benchmark lets it pass, and the audit doesn't |
| Who may use `EV.BUSY` and `EV.SUMMARY` | Every role |
| Which commands can lose data | Salvage, and `declare-lost` beside a disk that was rolled back |
| When quarantine comes | As the table in the promises says, to which the option's row leads |
| A witness that can't be elected | It holds no group up after a single failure, since bug 8 |
| The controller's size with five replicas | Five |
| What `BOUNDED` leaves out | The warm-up's files, and the limits under "Memory" |
| The limit of 63,000 runs | It is among the limits |
| The warm-up's length | 45 s, and 10 s more the first time |
| What a gateway holds, and which resends are safe | It holds its worker loops. No resend loses data, but a lost claim counts, and a take-back ends whichever claim there is |
| Whether a Java call blocks | Only `close` |
| The README's figures | [Bug 24](24-figures-that-were-not-measured.md) |

**Tests.** None: it is text.
