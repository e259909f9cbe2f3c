# The status misses unsaved puts that no run's summary has counted yet

Status: open

Harm: misleading

Meanwhile: while the controller or a group is down, read the readouts' logs and `evbuf readouts`.

**Found by** a model, from the code.

**How it showed.** While the controller is down, puts that are refused for good don't lead the sentence. Nor do those that a C++ or Python writer holds for a stopped group, in a run with stand-ins.

**Cause.** Clients report to the controller, and only the puts that have ended.

**Not tried.** The nodes' counts by readout could stand in, and writers could report what they hold.

**Tests.** `OpenStatusBugsTest`.
