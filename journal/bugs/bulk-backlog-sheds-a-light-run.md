# Another client's backlog gets a light run's puts refused, though they would cost the nodes almost nothing

Status: fixed

**Found by** a tester, a model, on real processes.

**How it shows.** Twenty clients with a deadline of 60 s keep 700 MB unanswered at three nodes whose syncs take 200 ms. Another client puts two fragments of 296 bytes a second into another run, with the default deadline, and ignores the busy signal.
Of its 85 puts, 38 got `FULL` with `OVERLOADED`. On 0.16.0 all 96 were saved, the slowest in 4.1 s. That is one run of each. When it obeyed the signal, none was refused.

**Cause.** `Intake` shares the node's rate by each link's backlog, so `msFor` expects the smallest backlog to take as long as all of them together. `Shedder` then sheds whoever has the shortest deadline, however little that frees.

**Fix.** A node [counts what it is owed by run](../decisions/shedding.md), and a run waits for no more of another's backlog than it has itself. Two clients of one run still share its fate.

**Tests.** `AdmissionTest.aFewBytesAreNotShedForAnotherRunsBacklog`. The tester's case was not run again.
