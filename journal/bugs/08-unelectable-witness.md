# 8. A witness that answered but couldn't be elected held its group up without bound

Status: fixed

**Found** by a model that listed the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Four of five nodes were killed while the fifth took puts. They came back fully connected, and the fifth reached only one of them. Its groups never served. Now they do after 3 s.

**Cause.** The restarted replicas might have acknowledged the fifth's last entries and forgotten them, so they voted for no shorter log.

**Fix.** Their [markers](07-restart-beside-a-dead-node.md) show that they forgot nothing, so they elect one of themselves.

**The stall after a reboot** is [a limit](restart-without-a-marker.md). Counting the holders can't rule a commit out: the witness and a minority of rolled-back disks make a majority.

**Cost.** None beyond the marker's.

**Tests.** `WitnessScenarioTest.aNodeThatCannotBeElectedHoldsUpNoneWhoseProcessesMerelyRestarted` and `wordBindsAfterARebootUntilItsWitnessIsDeclaredLost`, and `DiagnosisTest`.
