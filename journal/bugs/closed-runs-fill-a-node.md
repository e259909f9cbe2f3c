# Closed runs take room for good, so `run open` is refused in the end

Status: open

Harm: stall

Meanwhile: give the nodes a larger heap or capacity. It takes about 45,000 runs on the smallest.

**Found by** a model that audited the journal.

**How it shows.** Once runs' records take half of a node's index or a third of its file, `run open` gets `INVALID`, and names the cause. Open runs go on, and nothing is lost.

**Cause.** The map and every replica keep each run's settings and totals, for its ledger and summary, and so that its number is never opened again.

**Not tried.** An order could forget old, drained runs, and keep only the spans of their numbers. It needs a new state of a run in the map, in every group and in the clients.

**Test.** `RunControlScenarioTest.runsThatAreLongOverLeaveRoomForNewOnes`, which is expected to fail. Its nodes have an index of 60 KiB, and refuse the 79th run.
