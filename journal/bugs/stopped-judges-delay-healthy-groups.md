# While a group's stand-in and referee were both stopped, writers' other fragments waited a second

Status: fixed

**Found by** the tester of the libraries, a model.

**How it showed.** With three of seven nodes dead, healthy groups' fragments took 0.9 s, where about 0.3 s is promised.

**Cause.** Each offer to such a group waits 0.6 s for a ruling in `UnruledPuts`, though its judges are known to be silent. The gateway answers in order.

**Fix.** A put doesn't wait for a ruling once both the slot's other groups have been silent for a second. The ruling is still sought.

**Test.** `StoppedPartnerScenarioTest.anOfferToAHomeWhoseJudgesAreStoppedEndsSoon`.
