# 11. In a full buffer, one node's loss refuses all new events until its copies fit

Status: open

Harm: stall

**Found by** the audit, in [waits that the farm decides](../audit.md).

**How it showed.** New events were refused until the farm had made room for the lost node's copies. On a starved machine the lone filter meanwhile fell to 2 to 5 events a second.

**Cause.** Repair gets freed room before new events do, which puts saved data first. The filter's slowness [is fixed](workers-yield-to-refused-puts.md).

**What is left.** [A repair that waits for room](../repair-waits-for-room.md) was not enough by itself.

**Tests.** `OverfullMovesScenarioTest.aNodesLossInAFullBufferRefusesNoNewEvent` shows the refusals, and is expected to fail.
