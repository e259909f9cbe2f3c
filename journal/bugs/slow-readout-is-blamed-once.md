# In a full buffer, a readout that resends less often than every 10 s is briefly blamed

Status: open

Harm: misleading

Meanwhile: resend at least every 10 s, or look at the status again before acting on a readout that it names.

**Found by** a model, in tracing why `RoomGrantScenarioTest.aSlowReadoutIsNeverBlamedBetweenItsResends` failed after a change of timing.

**How it shows.** A readout resends a refused fragment every 12 s. Sooner or later the run's holdup says for up to 2 s that it offers nothing.

**Cause.** An offer lapses after a whole period without a resend, and `RoomGrants` begins with periods of 10 s. It doubles them only once a readout has come back after a lapse. Whether a period falls between two resends depends on their phase, so a test of one minute passed only in some phases, and failed again at level 15.

**What is left to try.** Blaming a readout only a period after its offer has lapsed. That would name a dead one later.

**Tests.** That one now lasts long enough to meet every phase, and is expected to fail. `aSlowerOneIsBlamedOnlyOnce` and `aReadoutThatResendsEveryNineSecondsIsNeverBlamed` demand what holds today.
