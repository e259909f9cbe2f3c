# 55. Salvage says "Nothing was done" after it has salvaged some groups

Status: fixed

**Found by** the tester who followed up leads, a model. Salvage gave up the controller, was refused by the next group, and ended with the advice for a refusal.
This is salvage's part of [the bug](55-refused-but-done.md).

**Cause.** The first refusal ended the command. It had come about through [bug 32](32-salvage-misses-a-moved-node.md).

**Fix.** Every group is tried. The command says how many it salvaged, names each that refused or is in doubt, and then exits with an error.

**Cost.** None.

**Test.** `NodeCommandsTest.salvageSaysWhatItDidBesideWhatWasRefused`.
