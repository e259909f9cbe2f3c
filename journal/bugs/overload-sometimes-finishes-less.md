# At twice its capacity, a cluster sometimes finishes an eighth fewer events

Status: open

Harm: stall

Meanwhile: Obey the busy signal.

**Found by** `OverloadModelTest`, in the simulator only.

**How it shows.** At `9b4a5d73`, seed 5 finishes 2,014 events a second, where 2,132 are demanded. The other five finish 2,314 to 2,409, as in 0.13.0.

**Cause.** Not traced, and nor is the change that brought it out. Seed 3 [once finished 1,999](../unfinished-0.12.md), so it is probably an older weakness that the order of messages decides.

**Test.** None fails for it now. That seed of `OverloadModelTest` passed again after a change to the nodes' reports, which fixed nothing.
