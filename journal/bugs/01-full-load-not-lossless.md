# 1. The full load is not lossless

Status: open

Harm: stall

**Found by** an audit of the known limits, in the record of [the run on 500 nodes](../measurements/five-hundred-nodes.md).

**How it showed.** Of 960 million puts, 13,833 were refused and 61,367 left in doubt. Puts waited over 2 s in 9 of 12 bursts. No saved fragment was lost.

**Cause.** Known in part. Hosts take CPU from nodes for seconds at a time, and groups leave such a node late. Three causes of the worst waits were patched, but not run at that size.

**What is left.** The puts that a robbed node holds up. [Two hundred nodes](../measurements/near-the-limit.md#on-200-nodes) now save every put of their share, and [so do 360](../measurements/the-large-run.md), though puts take up to 4.1 s. They saved 99.4% of the full load's events whole, and 340 others 96.1%. [Slow nodes that count as fit](../measurements/the-longest-puts.md) hold up more puts than robbed ones.

**Tests.** `StallScenarioTest.hostsThatTakeCpuAwayDoNotStallAFullBurst`, marked as expected to fail. Nine simulated nodes get the speeds of those hosts, in a burst near their capacity.
Its longest put takes 1.9 to 2.8 s in four runs, against 0.9 s on steady machines. It shows the waits. It is too small to show the refusals, or anything that takes 500 nodes.
