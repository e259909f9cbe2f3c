# While a group's stand-in and referee are both stopped, writers' other fragments wait a second

Status: open

Harm: stall

Meanwhile: Give writers memory for two seconds.

**Found by** the tester of the libraries, a model.

**How it shows.** With three of seven nodes dead, healthy groups' fragments took 0.9 s, where about 0.3 s is promised.

**Cause.** Each offer to such a group waits 0.6 s for a ruling in `UnruledPuts`, though its judges are known to be silent. The gateway answers in order.

**Test.** `StoppedPartnerScenarioTest.anOfferToAHomeWhoseJudgesAreStoppedEndsSoon`.
