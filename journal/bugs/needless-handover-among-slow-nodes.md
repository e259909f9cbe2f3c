# Among nodes whose uplinks are all slow, the one with load can hand its groups over for nothing

Status: open

Harm: stall

Meanwhile: Keep the load below what the links between nodes carry, and repeat calls that end in doubt.

**Found by** the fixer of [long-packet-shows-no-rate](long-packet-shows-no-rate.md), a model, as what that fix leaves.

**How it shows.** In `SlowUplinkScenarioTest.aGroupThatAloneHasLoadStaysAmongNodesThatAreAllSlow`, all links carry 4 kB/s, so no other owner would do better. One of its first sixteen seeds still has a handover, where three had before that fix. It has been seen only in the simulator.

**Cause.** Not traced.

**Test.** None, as the seed was not recorded. The scenario runs seed 1, which passes. Running it with each of the sixteen should find the one.
