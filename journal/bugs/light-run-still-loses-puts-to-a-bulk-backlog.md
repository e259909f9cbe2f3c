# Some of a light run's puts are still not saved beside a bulk backlog

Status: open

Harm: stall

Meanwhile: Use a writer, which sends such fragments again.

**Found by** the tester of flow control and repair, a model, as what [the earlier fix](bulk-backlog-sheds-a-light-run.md) leaves.

**How it shows.** In one run of the case that first showed that bug, 24 of 86 light puts were not saved. Beside overloading Python writers, a light Java run had 8 puts in doubt in each of two runs.

**Cause.** Not traced. The machine was overloaded too.

**Test.** None yet.
