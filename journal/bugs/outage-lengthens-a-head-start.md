# After an outage, a run with a head start passes events that have waited longer than that

Status: open

Harm: stall

Meanwhile: Allow for the outage's length on top of the head start. Nothing is lost, and no event starves.

**Found by** the tester of the last check, a model.

**How it shows.** One run's events were ready, and all nodes were down for 10 s. Another run, with a head start of 5 s, became ready 11 s later, and passed all 30 of them. Failovers under load added up to 0.7 s.

**Cause.** Waits are counted in [log time](../log-time.md), which stands still without an owner.

**What was weighed.** Nothing was built. The order would need the length of each outage, and across a reboot [only the date gives that](only-the-date-spans-a-reboot.md).

**Test.** `HeadStartScenarioTest.anOutageCountsAsTheOthersWait` is expected to fail.
