# A replay takes tables that read as zeros for empty fragments

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** One block of a file read as zeros. Filters got its events as complete, with empty fragments, and the replay exited with 0.

**Cause.** Zeros in `offset`, `length` and `crc32` agree with each other. Only a mover checked the tables' own CRCs. The manual's reader had the same gap.

**Fix.** Both check those CRCs, and that the lengths add up to the data, which also covers files from before the CRCs.

**Cost.** None found.

**Tests.** `ReplayTest.tablesThatReadAsZerosAreNoEmptyFragments`.
