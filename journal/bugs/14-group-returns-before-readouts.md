# 14. A group returns to a restarted node before every readout is connected

Status: open

**Found by** an audit of the known limits, in [the record of a restart](../restart-of-all.md#a-put-that-waited-550-ms-after-a-handover).

**How it showed.** One put waited 550 ms after a handover. That it waited for a handshake is inferred.

**Cause.** `HandoverPolicy.isConnected` is content with three quarters of the readouts, less 16.

**What is left.** No fix was tried. Waiting for all would let one readout that is cut off keep a node without groups.

**Tests.** `StallScenarioTest.aGroupReturnsToARestartedNodeOnlyOnceEveryReadoutIsConnected`, marked as expected to fail. A cut delays two of 40 readouts' connections, and their puts wait 2.6 s.
