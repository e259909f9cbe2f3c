# A frozen gateway hid the busy signal until puts were refused

Status: fixed

**Found by** a tester of the known issues, a model, on 0.13.0.

**How it showed.** The trigger's gateway froze for 1.2 s just before the signal was due. Two fills of ten had hundreds of puts refused.

**Cause.** A watch in C++ or Python said "clear" until its own thread gave up on the gateway, after 1.25 s. The signal looks only 1 s ahead. A starved thread hid the signal for any length of time.

**Fix.** "Clear" now lapses by itself, 0.6 s after it was asked for. A watch asks ten times a second, where it asked four times.

**What failed.** Looking 2 s ahead. In `ShareScenarioTest` a burst within one run's share then paused every run.

**Cost.** Each look at the flag reads the clock. A gateway or a watch that is held up for 0.4 s pauses the trigger meanwhile.

**Tests.** `a_watch_says_busy_within_the_signals_lead_if_its_gateway_freezes`, in both libraries' tests of the link. `SignalsLeadScenarioTest.theSignalLeadsByMoreThanASilentGatewayHidesIt` shows that this is soon enough.
