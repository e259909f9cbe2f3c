# If the clocks are set during an outage in which the controller's machines reboot, a run's stopped time is off by that step

Status: limit

Meanwhile: Keep the servers' clocks in step.

**Found by** a developer, a model, while fixing [the case of a restart](time-of-day-matters.md).

**Why no fix exists.** A machine that has rebooted has only its disk and the time of day. Both are the same after an outage of an hour, and after one of a minute in which the clock was set 59 minutes ahead.
A machine that kept running could tell, but a run may be closed and its summary read before any such machine is heard.
