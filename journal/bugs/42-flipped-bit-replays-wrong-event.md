# 42. One flipped bit in an archive's `event` or `state` is replayed as a wrong event

Status: fixed

**Found by** a tester of leads, a model.

**How it showed.** With one bit flipped, event 41 was replayed with event 40's fragments, or an event lost a fragment. The exit code was 0.

**Cause.** Only fragments and results had CRCs.

**Fix.** A new dataset, `row_crc32`, covers each event's number and states. Replay checks it in all files before its first put, and so does the manual's reader. Older files lack it, and are checked by what the layout rules out:
numbers must rise, a state must be known, present fragments lie end to end, and absent ones have no place or length. In those, a flip that keeps the numbers in order gives the bytes of a sound file with other numbers, so no reader can notice it.

**Cost.** Four bytes an event. `format_version` stays 1, as earlier readers ignore the dataset.

**Tests.** `ReplayTest.aFlippedBitInATableIsRefusedBeforeAnyPut` and `aFileWithoutCrcsOfItsRowsOpensAndIsCheckedByItsLayout`.
