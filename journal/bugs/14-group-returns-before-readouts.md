# 14. A group returns to a restarted node before every readout is connected

Status: fixed

**Found by** an audit of the known limits, in [the record of a restart](../decisions/restart-of-all.md#a-put-that-waited-550-ms-after-a-handover).

**How it showed.** One put waited 550 ms after a handover. That it waited for a handshake is inferred.

**Cause.** `HandoverPolicy.isConnected` was content with three quarters of the readouts, less 16.

**Fix.** While a restarted node is cold, which is for 15 s, it must have as many readouts as the owner. A readout that can't reach it has [a detour](10-few-clients-cut-off.md) within that time.
Those that are still missing then have stopped putting, and the old rule applies.

**Cost.** If a readout is connected but idle, the groups return up to 15 s later. This was shown only in the simulator.

**Tests.** `StallScenarioTest.aGroupReturnsToARestartedNodeOnlyOnceEveryReadoutIsConnected`. A cut delays two of 40 readouts' connections, and their puts waited 2.6 s.
