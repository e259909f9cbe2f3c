# Just past the capacity, a few puts are shed while workers still get time

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** the author of [shedding](../decisions/shedding.md), a model, in `OverloadModel`.

**How it shows.** At 1.25 times the capacity, with ample room, 1.6% of the puts are refused while workers finish 340 events/s. The same nodes save more than that load at times in a deeper overload.

At 1.15 times, three of sixteen seeds refused 80 to 376 puts on `3da0af1a`. So a change of timing will often fail `ofWorkersRefusesNoPutWhileThereIsRoom`, which allows none in six.

**Cause,** by reasoning. Claims stop only at a load of 700 ms, which swings, and each rung gets a call a second. A backlog in the readouts doesn't count as load until its puts arrive.

**Tried.** Counting what the node is owed as load cut the refusals to a third in one case. Keeping that up for 2 s made them worse.

**Tests.** `OverloadScenarioTest.norDoesAGreaterOne`, which is expected to fail.
