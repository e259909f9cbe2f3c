# In an overload, a cluster sometimes finishes a sixth fewer events

Status: open

Harm: stall

Meanwhile: Obey the busy signal.

**Found by** `OverloadModelTest`, in the simulator only.

**How it shows.** At `9b4a5d73`, seed 5 finishes 2,014 events a second, where 2,132 are demanded. The other five finish 2,314 to 2,409, as in 0.13.0. At `fa469f78` all six pass, but in a slight overload seed 1 finishes 2,113, where 2,288 are demanded and seed 2 finishes 2,521.

**Cause.** Not traced, and nor is the change that brought it out. Seed 3 [once finished 1,999](../unfinished-0.12.md), so it is probably an older weakness that the order of messages decides.

**Test.** `OverloadModelTest.soDoesTheFirstSeedOfASlightOverload` is expected to fail. Any change to the nodes' messages can move the failure to another seed, which fixes nothing.
