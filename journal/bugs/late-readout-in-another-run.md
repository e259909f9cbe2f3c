# A run's events are given up while its late readout is in another run, or on distant nodes

Status: open

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules.

**How it shows.** A full buffer marks events `SPACE` that the readouts would have completed, if the late one is refused in a run with a higher number, or is busy in a group that shares no node with their owner.

**Cause.** The reserves go to new events only if they come before a half-built one by run number. Nodes tell only their neighbours how readouts get on.

**Tests.** Five in `SkewedReadoutsScenarioTest` are expected to fail.
