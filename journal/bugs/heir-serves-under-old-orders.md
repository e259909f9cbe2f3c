# After a salvage, filters get and delete events of a held run or a kept span

Status: fixed

The core tester, a model, found it. A node was down while `run hold` and `run keep` were acknowledged. The other members of its groups died, it returned, and the groups were salvaged. Waiting filters got 100 events of the held run and 100 of the kept span, and resent deletes destroyed more of the span unarchived.

**The cause.** An order is acknowledged once each group's log has it, and an owner goes by its log. The heir's log ended before the order. It served at once, and proposed what the map had only at a later tick.

**The fix.** The map that names the heir has every order that was acknowledged before. So the salvage itself applies the `MissedOrders` to the heir's state, before that starts the new generation: holds, spans, leave-outs, closes of runs and blocks, and changed settings. They are in the generation's first checkpoint, so no restart, later owner or lack of room can come between.

I first meant to have a new owner refuse calls until it had caught up. That needs a check in claims, verdicts, puts and each timer, and a later owner with an older map would slip past it.

Discards, marks and take-backs are not in the map. Like verdicts, they are lost with the logs that had them.

**The cost.** A missed close marks the run's filling events in one step, and not in several.

`MissedOrdersScenarioTest` shows it.
