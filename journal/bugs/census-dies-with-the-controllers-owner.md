# A rebooted node waits for a dead founder of a younger group if it has missed the controller's count and the controller's owner changes

Status: open

Harm: stall

Meanwhile: Start the dead node that the status names, or declare it lost. The group holds nothing yet.

**Found by** a fixer, a model, as the rest of [another bug](census-after-the-layout.md).

**How it shows.** A node is added, and rebooted before it has groups. Its report brings a group about, and the controller's answers to it are lost. Another founder dies before the group has an owner, and the controller's owner changes.
The group then waits for the dead founder, as after any reboot beside a dead member.

**Cause.** Only the memory of the controller's owner has the count of groups that it first gave that node.

**What was tried,** on paper. The controller could lay out nothing on a node that still asks, but one link that loses its answers would then keep an added node empty for good.
Or it could log the count, which takes a new item in its state, and an entry for each node after each power cut.

**Test.** `YoungGroupScenarioTest.norDoesOneThatMissedThemUntilTheControllersOwnerRestarted` is expected to fail.
