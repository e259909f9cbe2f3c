# Under seven nodes, a slow node that is still fit sets the rate of all

Status: open

Harm: stall

**Found by** the simulator, when [loans were deleted](../decisions/ownership-stays-put.md).

**How it showed.** One of six nodes had data links of 2.5 MB/s, which was too little for its groups. Seven seconds later puts took 2.0 to 4.0 s, where loans had left 32 ms. On nine nodes with stand-ins they took up to 0.56 s, and take up to 0.3 s in 0.18.0.

**Cause.** Its links' queues stay too short for a verdict, and only an unfit node hands over. A cluster of this size has no stand-ins to take its ranges.

**Test.** `StarvedNodeScenarioTest.soTheyDoInASmallCluster` is expected to fail.
