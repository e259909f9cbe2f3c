# After its clients were cut off for a second, a node lent a group

Status: fixed

**Found by** `UnreachableOwnerScenarioTest.aBriefCutMovesNothing`, when a change of messages dealt its seed anew. On `23cefc7e` it failed with 12 of 20 seeds.

**Cause.** Each link retransmits in its own time, so the held puts came in over three of the five periods whose median is the usual delay. The node then seemed slow for
some periods more, while its puts were quick again.

**Fix.** A period counts for no slowness if its puts took under a quarter of the usual delay, and none are waiting. The test then passed with 40 of 40 seeds.
It has been seen only in the simulator.

**Cost.** A node whose delay comes and goes lends a little later.

**Also.** `FullBufferFarmScenarioTest` failed with one seed in eight, as a put was larger than the simulator's small segments. No real put is. `Space.entryRoomBytes` now
stops at a segment, so such a put goes in parts.
