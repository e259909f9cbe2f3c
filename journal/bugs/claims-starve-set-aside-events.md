# Other claims could starve events that were set aside

Status: fixed

**Found by** the tester of [that rule](head-start-yields-without-room-for-results.md), a model, by reading it. No release had it.

**Cause.** Such an event was offered only if there was room for a result from every claim of its stage, or if no claim was out. A busy farm may never meet either.

**Fix.** Only the claims on events that were set aside count.

**Test.** `StuckRunsScenarioTest.soTheyDoIfTheirFilterNowDeletesThem`, in which slow workers now hold other events.
