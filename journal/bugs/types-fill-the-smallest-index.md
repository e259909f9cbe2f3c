# The simulator's runs filled its smallest index by themselves

Status: fixed

**Found by** the simulator, with seed 1800939 on `a0c91769`: "a call still gets FULL". It is a fault of the seed's load.

**Cause.** One seed in ten has an index of 60 to 200 KB, which dates from when its few runs took none of that. But a trigger type takes 640 bytes in each group. That seed had four open runs with types, six groups on a node, and 66 KB. So its nodes rightly refused every event while they held none, and the check demanded a put.

**Fix.** A seed gives types to no more runs than fit in a quarter of its index, and always to one. The other nine seeds in ten are as before, and so are all demands.

**Test.** None shows it now, as the change deals that seed anew.
