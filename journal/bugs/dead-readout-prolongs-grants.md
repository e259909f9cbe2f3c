# One fragment that is never resent makes all later grants last twice as long

Status: fixed

**Found by** `RoomGrantScenarioTest.theGrantOfReadoutsThatHaveDiedLapses`, which failed or passed as unrelated changes moved the last refused put from group to group.

**Cause.** An owner doubled the life of offers whenever one lapsed, in case its readout was slow. So a readout that died kept the last reserve from others for longer.

**Fix.** It doubles only when that subdetector is refused again, which shows that its readout lives.

**Test.** The same one. It failed at the parent of `69f42503`, and passed there with this fix alone.
