# A frozen gateway can hide the busy signal until puts are refused

Status: open

Harm: stall

Meanwhile: let writers resend, as they do by default. It takes a buffer that fills within about 12 s.

**Found by** a tester of the known issues, a model, on 0.13.0.

**How it shows.** The trigger's gateway froze for 1.2 s just before the signal was due. Two fills of ten had hundreds of puts refused.

**Cause.** A watch in Python says "clear" through 1.25 s of silence, and the signal looks only 1 s ahead.

**Tried.** Looking 2 s ahead. In `ShareScenarioTest` a burst within one run's share then paused every run. It was undone.

**Not tried.** A watch could say "busy" once its last answer is half a second old.

**Test.** `SignalsLeadScenarioTest.theSignalLeadsByMoreThanASilentGatewayHidesIt`, which is expected to fail.
