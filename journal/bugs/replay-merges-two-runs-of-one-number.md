# A replay builds events from two different runs that had the same number

Status: open

Harm: wrong answer

Meanwhile: Never use a run's number again, even after a salvage or a new cluster has forgotten it. If you have, dump the disks from before and after into separate folders, and replay each into a run of its own.

**Found by** the tester of suspected losses, a model.

**How it shows.** Run 1 was opened while a node was down. The others died, that node was salvaged, and `run open 1` succeeded again. All nodes were dumped into one folder, as the manual says. The replay exited with 0, and filters got complete events with one fragment from each run. A cluster that is formed anew does the same. It is noticed only if the two runs have different values for one fragment.

**Cause.** A run has no identity but its number: not in the map, in a group's state, or in a file.

**What was weighed, and not built.**

- Files could name their cluster and its lineage. The cluster would tell a new one apart, but a salvage keeps it. The lineage would keep apart the dumps of one run from before and after a salvage, which must merge.
- The right fix gives each run a random identity as it opens, in its record and its groups' state, and writes that into every file. A replay then refuses a mix. That changes the disk format and both protocols.

**Test.** `DumpTest.aReplayRefusesTwoRunsOfOneNumber` is expected to fail.
