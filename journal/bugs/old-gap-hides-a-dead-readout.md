# In a full buffer, an old gap hid the dead readout

Status: fixed

**Found by** the tester who ran a season from the manual, a model, on 0.13.0.

**How it showed.** The status named only a healthy subdetector that had once missed five events. Its command left the trigger paused.

**Cause.** Only what the lowest event lacked was named.

**Fix.** Later gaps of silent readouts are named too, and the command then leaves out only those.

**Tests.** `ReadoutsTest.anOldGapDoesNotHideADeadReadout`.
