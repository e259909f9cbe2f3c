# A step of the clocks before a restart ends a zone's time out early, and inflates a run's stopped time

Status: fixed

**Found by** a tester of suspected bugs, a model.

**How it showed.** The clocks stepped one hour, and the nodes restarted. A run of 53 s was stopped for 3,614 s. A `zone out` of 30 minutes ended within 48 s, and its replicas were rebuilt elsewhere.

**Cause.** The map stored the end of a time out as a date, and an outage of all nodes was measured by the time of day.

**Fix.** A time out ends by the cluster's uptime, and its date is only shown. With each save of its clocks, the controller notes how long each of its voters' machines has been up. It measures an outage by one of those that has not rebooted since.

**What was weighed.** A node's clock could keep its offset for a whole boot. But then no restart would correct a wrong date, which also decides between two heirs of a salvage.

**What failed.** At first any two readings of one boot were compared. A tester, a model, gave two nodes of a machine different uptimes, as clones have, and a run of 40 s was stopped for an hour. A reading is now compared only with the same node's.

**Cost.** A time out lasts longer by the time for which the cluster is down. A node's report has 16 bytes more, and its record in the map 8.

**A like case** is [a limit](only-the-date-spans-a-reboot.md).

**Tests.** `ClockStepScenarioTest`, which replaces two unit tests that were expected to fail.
