# Salvage says to empty a survivor that it has said to stop

Status: fixed

**Found by** the repair tester, a model.

**How it showed.** A [refusal](salvage-into-a-full-heir.md) said to stop a survivor, and to salvage again. That second command listed it as gone, and said to empty the disks of those that are gone. The manual says to start it again on its disk.
It had just inherited four groups, which emptying it stopped again. They lost nothing only because the other survivor had had the room and the time to copy them.

**Cause.** The warning is older than the advice to stop a survivor, and the command can't tell such a node from a dead one.

**Fix.** The warning names the exception.

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `NodeCommandsTest.salvageDoesNotSayToEmptyAnyDisk`.
