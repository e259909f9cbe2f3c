# The status briefly blames the workers when a disk stalls

Status: open

Harm: misleading

Meanwhile: act on that finding only if it lasts for some seconds.

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** A stall of about a second flashed the advice that the workers hang or fail.

**Cause.** `EventFindings.farm` allows for elections and outages, but not for slow syncs.

**Tests.** `OpenStatusBugsTest`.
