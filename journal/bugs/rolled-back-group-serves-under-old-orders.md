# After a rollback and a lost node, filters got and deleted events of a held run or a kept span

Status: fixed

**Found by** a developer, a model, by reading the code after [the same fault in a salvage](heir-serves-under-old-orders.md).

**How it showed.** One voter was down while an order was acknowledged. The second's disk was rolled back, and the third was declared lost. The group went on, and at once gave out all 8 events of a held run or a kept span. Resent deletes destroyed all 8 of the span unarchived. An owner with an older map also saved a put into a closed run.

**Cause.** An owner goes by its log, which had lost the order. It proposed what its map had only at a later tick. And the voter that was down could win the group before it had the new map.

**Fix.** The log shows that it has gone on without a witness, since its terms skip an era. Each new owner of such a log refuses calls, offers nothing and runs no timer until it has its live voters' maps and has applied their orders (`OwnerState.awaitsOrders`).
Every majority without the lost node has a voter that gave it up, and that voter did so on a map which has all earlier orders. If the witness instead distrusts or has emptied its disk, the voter has the newest map that any node showed it as it started.

A salvage applies the orders outside the log. That won't do here, where several replicas go on from one log. The wait is for every later owner too, since the first may die before it has proposed anything.

Discards, marks and take-backs are not in the map. Like verdicts, they are [lost with the logs that had them](../../server/rollback.md#where-it-ends).

**Cost.** In such a group, a failover that meets a new order or map takes a tick and a commit more. Other groups test one flag for each call.

**Test.** `RolledBackOrdersScenarioTest`.
