# Reports slow a node down while thousands of runs have events in every group

Status: open

Harm: stall

Meanwhile: let runs drain, or discard them, so that no more than a few hundred have events at once.

**Found by** the core's tester, a model, who saw reads of a second.

**How it shows.** Three real nodes had 2,000 open runs, and were given one fragment for each run and group. On four crowded cores, 0.16.0 had not saved the 48,000 puts after five minutes.
[Running totals](../decisions/running-totals.md) have taken the runs out of the survey and the timers, and out of [most claims](../measurements/depth.md#claims-among-many-runs). Nothing is lost.

**Cause.** A node's report describes every run that has events in each group that it owns, in one turn. With 2,000 runs that is half of a cold node's loop, and puts wait up to 0.4 s.
Claims still go through all such runs if they choose runs, stages or types, if an event is set aside, or if a busy node looks for events that are in memory.

**Not tried.** A report could name only the runs that have changed, if the controller kept the others.

**Test.** `ActiveRunsTest.norToAReport`, which is expected to fail.
