# Nodes slow down badly while thousands of runs have events in every group

Status: open

Harm: stall

Meanwhile: let runs drain, or discard them, so that no more than a few hundred have events at once.

**Found by** the core's tester, a model, who saw reads of a second.

**How it shows.** Three real nodes of 512M had 2,000 open runs, and were given one fragment for each run and group. On four crowded cores, the 48,000 puts had not ended after five minutes.
Each node took 40 to 50% of a core. Of six samples of one node's stack, four were in the survey of its room, its reports or its timers. Nothing is lost.

**Cause.** Each of those passes over every run that has events in a group, for every replica, and up to 40 times a second.

**Not tried.** The sums could be kept as runs change, and each timer could have one queue for all runs. [An earlier fix](open-runs-stall-idle-nodes.md) rejected such sums, since one missed place would falsify the accounts of room for good.

**Test.** `ActiveRunsTest.norDoRunsWhoseEventsOnlyWait`, which is expected to fail.
