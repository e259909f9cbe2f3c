# After an outage, a run with a head start passes events that have waited longer than that

Status: fixed

**Found by** the tester of the last check, a model.

**How it shows.** One run's events were ready, and all nodes were down for 10 s. Another run, with a head start of 5 s, became ready 11 s later, and passed all 30 of them. Failovers under load added up to 0.7 s.

**Cause.** Waits are counted in [log time](../decisions/log-time.md), which stands still without an owner.

**Fix.** Each new owner [logs the gap](../decisions/log-time.md#outages-in-an-events-turn) since its group's last entry, and an event's turn counts the gaps that it has waited through. Leases and timeouts keep log time.

**What is left.** After a restart only the date gives the gap, so a wrong clock shifts it by its error. A group remembers 16 gaps, and drops the shortest of more.

**Tests.** `HeadStartScenarioTest.anOutageCountsAsTheOthersWait`, and the two after it.
