# The simulator's runs filled its smallest index by themselves

Status: fixed

**Found by** the simulator, with seed 1800939 on `a0c91769`: "a call still gets FULL". It is a fault of the seed's load.

**Cause.** One seed in ten has an index of 60 to 200 KB, which dates from when its few runs took none of that. But a trigger type takes 640 bytes in each group. That seed had four open runs with types, six groups on a node, and 66 KB. So its nodes rightly refused every event while they held none, and the check demanded a put.

**Fix.** A seed gives types to no more runs than fit in a quarter of its index, and always to one. The other nine seeds in ten are as before, and so are all demands.

**It came back** with seed 186 at `187471d7`, whose index of 64 KB held 14 groups on a node. With no payload, their runs took 37 KB of the 43 KB that held events may have, as even one run with types was too many. So a drawn index is now at least 12 KB for each replica that a node starts with. That raises three of the first 1,000 seeds' indexes, to at most 120 KB, and draws no further number. A default node has over 5 MB for each.

**Test.** None shows it now, as the change deals that seed anew.
