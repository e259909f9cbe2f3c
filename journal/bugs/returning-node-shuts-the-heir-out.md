# A returning node stops a salvaged cluster whose heir it knows as lost

Status: fixed

A reviewer, a model, found it on real processes. The only survivor had been declared lost while it was down. When an old node returned after the salvage, the heir went idle, and reads got `NO_MAJORITY`.

`PacketFilter` obeyed `DeclaredLost` from a history that was given up. Now [a fence between the histories](../decisions/salvage-fence.md) drops all that an earlier lineage says.

`ForkedHistoryScenarioTest.anHeirThatTheOldHistoryDeclaredLostGoesOn` shows it.
