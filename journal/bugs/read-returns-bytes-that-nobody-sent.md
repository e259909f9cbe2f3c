# A simulated read returned bytes that nobody sent

Status: open

Harm: wrong answer

**Found by** the simulator, with seed 1820059 on `5db16e45`: one of about 2,800 fresh seeds. It repeats.

**How it showed.** The put of 1/5963779/0, with a trigger type, got `NO_MAJORITY` and then `SAVED`. Two seconds later a read gave bytes for that key which the checker knew from no put (`READS_SEE_ALL_SAVED`).

**Cause.** Not traced. It may be the server's fault or the model's, and counts as a wrong answer until that is known. It was never seen on real processes.

**Test.** `tools/simulate --trace 1820059`.
