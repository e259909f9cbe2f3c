# Loans that were granted at once ran a node out of heap

Status: fixed

**Found by** a tester of the fixes, a model. [The bound on all runs' loans](runs-together-overdraw-the-index.md) had missed it. It is in no release.

**How it showed.** Half-built events of 48 runs with 4,096 subdetectors filled the index, and the runs' second readouts began together to send earlier events. Full at 3,206 events, three real nodes took 2,296 more.
One ran out of heap, and did so again after a restart.

**Cause.** The bound was tested only when a loan was granted. An event that then had to wait for credit took no heap yet, so all runs got their loans, and those began later however full the heap was.

**Fix.** While a node lends no heap, no event begins, with a loan or without (`Front.lend`). The real nodes then took 143 more.

**Cost.** A put to a full group may cost one more look-up for each lent event.

**Test.** `FrontsTest.aLoanThatWasPutOffWaitsWhileTheNodeLendsNoHeap`.
