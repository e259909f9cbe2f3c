# A freeze times out events whose fragments came in time

Status: fixed

**Found by** a tester of 0.9.1, a model.

**How it showed.** With `--incomplete-after 2s`, all nodes froze for 3 s. The second subdetector was put 0.1 s after the first, and 1,296 of 2,000 got `EVENT_CLOSED`. Killing the nodes instead lost nothing.

**Cause.** Leases had three safeguards that the filling time lacked: waiting calls are read first, a lapse earns as long again, and an entry from after the deadline must have committed.

**Fix.** `Deadlines` has that rule once, for leases, both timeouts and the wait of a leave-out. The time that calls wait now includes that of puts in the admission queue and in their clients. The tester's script saves all 2,000, also when only one node of the last two freezes.

**Cost.** In a quiet group a timeout takes an empty entry, and about 50 ms more. In an overload, a dead worker's lease ends later by the puts' wait.

**A readout's own waits** are [a limit](timeouts-cannot-know-why-a-readout-is-late.md).

**Tests.** `DeadlinesTest`, and the planted bug `COUNTING_A_FREEZE_AGAINST_CLIENTS`.
