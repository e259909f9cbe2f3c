# A run with closed blocks but no block size stops its owners

Status: fixed

**Found by** the tester of limits, a model.

**How it showed.** After `openRun` with `new Blocks(0, 1)`, one put stopped two nodes with a division by zero.

**Cause.** `Blocks.shutOut` looked at the closes alone, and nothing checked the pair.

**Fix.** Such an open gets `INVALID`. A stored run of that kind has no blocks. A check in the constructor would have kept its data from opening.

**Test.** `AdminCommandsTest.closedBlocksWithoutASizeAreRefusedAndShutNothingOutIfStored`.
