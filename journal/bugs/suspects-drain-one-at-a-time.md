# Events that two crashes of the farm have caught drain at one for each worker

Status: open

Harm: stall

Meanwhile: leave the farm running, or give it more workers with fewer slots each. Other events go on at the full rate.

**Found by** the core's tester, a model, who saw 30 events a second after many leases had run out together.

**How it shows.** Three real nodes held 20,000 ready events. Twenty workers of 200 slots took 4,000 and died, twice. The same events were the oldest both times, so all 4,000 became suspects.
A sound farm with a filter of 1 s then finished the other 16,000 at about 3,900 a second, and the suspects at 20. Meanwhile 20,000 new events went at 3,900 a second too.

So the last suspect is finished after a worker's slots times its filter's time, here 200 s. One crash makes no suspects, and workers of one slot lose nothing.

**Cause.** It is the price of [`SUSPECT`](../../docs/promises.md): a worker holds one suspect at a time, so that none follows a deadly event to quarantine.
Also, an offer counts suspects. So a loop that holds one asks each node that has only suspects 20 times a second, and the owner walks past them all for each such claim. With a filter of 10 ms, those pauses held the rate at 340 a second.

**Not tried.** A worker could double the suspects that it holds with each round that it survives, and take singly only those that have failed again. That changes the promise. Ending the polls needs a watch that says whether its worker takes a suspect.

**Test.** `FailedClaimScenarioTest.aWorkerThatSurvivesItsSuspectsTakesSeveralAtOnce`, which is expected to fail.
