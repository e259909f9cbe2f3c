# 12. Puts are slow for over 10 s after a restart of all nodes

Status: open

Harm: stall

**Found by** an audit of the known limits, in the record of [that restart on 30 machines](../restart-of-all.md).

**How it showed.** Puts were refused or slow until 13.3 s after the last node listened. The target is 10 s.

**Cause.** Cold nodes must shake hands with every client, and work off the puts that readouts held, beside the new ones. The 13 false elections of that run are not explained.

**What is left.** Only work on speed could end it, and none was tried for this release.

**Tests.** `StallScenarioTest.putsAreNormalTenSecondsAfterARestartOfAll`, marked as expected to fail. The model has no handshakes or cold code, so each frame costs 700 µs instead.
Without the restart no put takes over 0.5 s. After it, puts still ran out their 5 s when the model ended, 16 s later. At 550 µs a frame it is normal after 6 s.
