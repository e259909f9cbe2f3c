# A returning node stops a salvaged cluster whose heir it knows as lost

Status: open

Harm: stall

Meanwhile: after a salvage of the controller, start no node that missed it on its old folder.

A reviewer, a model, found it on real processes. The only survivor had been declared lost while it was down. When an old node returned after the salvage, the heir went idle, and reads got `NO_MAJORITY`.

`PacketFilter` obeys `DeclaredLost` from a history that was given up. The fix that is planned is [a fence between the histories](../salvage-fence.md).

`ForkedHistoryScenarioTest.anHeirThatTheOldHistoryDeclaredLostGoesOn` shows it.
