# A step of the clocks before a restart ends a zone's time out early, and inflates a run's stopped time

Status: open

Harm: misleading

Meanwhile: keep the servers' clocks in step, and give `zone out` again after setting them.

**Found by** a tester of suspected bugs, a model.

**How it shows.** The clocks stepped one hour, and the nodes restarted. A run of 53 s was stopped for 3,614 s. A `zone out` of 30 minutes ended within 48 s, and its replicas were rebuilt elsewhere.

**Cause.** The map stores the end of a time out as a date, and `Uptime.outageSince` measures an outage of all nodes by the time of day.

**No fix has been tried.** A time out could be stored in the cluster's uptime. No other clock spans a reboot of all machines, but a restart of processes could go by the time since boot.

**Tests.** Both of `ClockStepTest` are expected to fail.
