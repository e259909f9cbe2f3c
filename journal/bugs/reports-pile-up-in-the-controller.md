# Reports of writers pile up in the controller

Status: fixed

**Found by** the guards' tester, a model.

**How it showed.** A readout sent 9,000 reports of 64 writers each, awaited no answer, and left. The node's heap grew by 191 MiB, and another readout's refusals reached no summary.

**Cause.** The reports waited in one queue without a bound, which kept those of closed links, and gave up ten such reports a second.

**Fix.** A link has one place in the queue, and its newer report takes that. A closed link's report is dropped if the next update has no room for it. Reports without writers pass the others.

**A wrong guess.** The test first gave its clients small numbers. Writers and clients share one space of random numbers, so a writer's news made the honest report look like a repeat.

**Cost.** A client that dies while the queue is long may lose its last report.

**Test.** `FaultyClientScenarioTest.aFloodOfReportsHoldsUpNoOtherClientsReport`.
