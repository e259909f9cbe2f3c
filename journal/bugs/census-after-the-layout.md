# A rebooted node waits for a dead founder of a group that is younger than the reboot

Status: fixed

**Found by** the simulator, on `0493a935`, at seed 9033317.

**How it showed.** A controller came back, and at once laid out a group, one of whose founders had just died. Another had been rebooted seconds before, and waited for the dead one until an operator would declare it lost. The group held nothing.

**Cause.** A rebooted node asks the controller how many groups there are, since it can have forgotten nothing of later ones. It asked every 500 ms, apart from its reports. So its report could bring a group about before its question was answered.

**Fix.** The question goes ahead of each report, in the same packet, and has no timer of its own. The controller counts as the question arrives, and sends that count once a round has confirmed it.

At first a lost answer was followed by one that counted the new group too. The controller's owner now repeats its first count. [A new owner can't](census-dies-with-the-controllers-owner.md).

**Cost.** None.

**Tests.** `YoungGroupScenarioTest.aRebootedNodeWaitsForNobodyInAGroupThatItsOwnReportBroughtAbout` and `norDoesOneThatMissedTheControllersFirstAnswers`.
