# A keep or pass got `FULL` in a nearly empty buffer, during a burst

Status: fixed

**Found by** a stricter rule for the simulator, which [was taken for wrong](../measurements/loosened-tests.md). A fixer, a model, then showed it on real nodes.

**How it showed.** Three nodes of 128M were under 12% full. A worker passed 350 events on at once, with results of 16 KB that fitted their run's share. Another run had events waiting. Of the passes, 176, 232 and 200 got `FULL` in three tries.

**Cause.** An owner limits what it adds before the nodes' gauges have counted it, both to a share and to the index. A burst of puts or results uses that credit up for about a tenth of a second.
Puts are then put off, and sent again. But a verdict [gave way](../decisions/room-for-results.md#the-rules-in-full), as if the room were gone for good.

**Fix.** A verdict gives way at once only if a node of its group is 85% full, its run has used up its share, or its event was set aside. Otherwise it is sent again, until its stage has had nothing but refusals for 2 s. All 350 passes then succeeded in each try, within 0.5 to 1.1 s.

**Rejected,** on paper. It could wait for as long as the gauges show room. But a node with a tiny heap or hundreds of groups can lack the credit for a large result for good at under 85%, and a stuck run would then hold a shared farm for a minute in each group.

**Cost.** On such a node a verdict holds its worker for 2 s before it gives way. What is admitted has not changed, so a share is kept as closely as before.

**Tests.** `ResultBurstScenarioTest`, whose three cases fail without the fix.
