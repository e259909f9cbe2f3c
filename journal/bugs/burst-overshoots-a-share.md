# A burst can take a run far past its share of a small node

Status: open

Harm: stall

Meanwhile: make a share much larger than what its readouts send in a fifth of a second.

**Found by** the simulator, whose readouts pause between puts when it judges shares.

**How it shows.** Sixteen readouts sent a burst to simulated nodes of 2.5 MiB. A run with a share of 5% took 45% of them with fragments of 8 KB, and 91% with 30 KB, which raised every run's busy signal. It was not tried on real nodes, the smallest of which is fifty times as large.

**Cause.** An owner refuses new events only once it has heard that the share is used up, which takes a few ticks.

**Rejected,** on paper. Each group could get an equal part of what is left of the share for those ticks. But a run's puts come to one group at a time. On a node of 128M with 24 groups, that would hold a run with a share of 30% to a few MB/s.

**Not tried.** A put beyond that part could have its room set aside in the share, as [an ordinary put](../full-buffer.md) has in the node.

**Test.** `ShareScenarioTest.aBurstStaysNearItsShare`, which is expected to fail.
