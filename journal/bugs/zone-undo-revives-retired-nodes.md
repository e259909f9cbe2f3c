# Undoing a zone's drain brings back, as down, every node that was ever drained out of it

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of [37](37-drain-forgotten.md).

**How it showed.** A node had been drained and taken away. After `node drain --zone d` and `--undo`, the status said that it was down.

**Cause.** A zone's name stood for the records of such nodes too.

**Fix.** An undo leaves such a node marked as away until it reports. The first fix left it out of the order, which [skipped nodes that were only late](drain-undo-skips-late-nodes.md).

**Tests.** `PlannerTest.anUndoAwaitsNoNodeThatAnEarlierDrainTookAway`.
