# Reports and claims slow down while thousands of runs have events in every group

Status: open

Harm: stall

Meanwhile: let runs drain, or discard them, so that no more than a few hundred have events at once.

**Found by** the core's tester, a model, who saw reads of a second.

**How it shows.** Three real nodes had 2,000 open runs, and were given one fragment for each run and group. On four crowded cores, 0.16.0 had not saved the 48,000 puts after five minutes.
[Running totals](../running-totals.md) have taken the runs out of the survey and the timers, and have this version's figures. Nothing is lost.

**Cause.** A node's report describes every run that has events in each group that it owns, in one turn. And the choice of an event to claim compares the first events of all runs.

**Not tried.** A report could name only the runs that have changed, if the controller kept the others. A claim may choose runs, stages and types, and runs have head starts, so one heap of first events would serve only some claims.

**Test.** `ActiveRunsTest.norDoTheyAddToAClaim`, which is expected to fail.
