# One slow node that counts as fit spoils every rate at the full size

Status: open

Harm: stall

Meanwhile: Let writers resend, as they do by default, and drain a node that stays slow.

**Found by** [the run on 340 nodes](../measurements/the-large-run.md#0180).

**How it showed.** At 30,000 events/s one node had 36,968 of the 51,421 puts that waited over 1 s for an owner, the longest 4.4 s. At 45,000 it refused 13,852 puts.
Four neighbours also took its link for lost, for a moment.

**Cause, inferred.** A verdict goes by the processor time that a node can get, and its host took only 0.3 of a core. What it could save was a tenth to a half of a usual node's, and no verdict goes by that.
Stand-ins took only part of its ranges, and some of the slowest puts were its guests. Its save rate was not logged.

**Tests.** None shows it at this size. `StallScenarioTest.nodesThatLoseHalfTheirCpuDoNotStallABurst` is the nearest, and is expected to fail.
