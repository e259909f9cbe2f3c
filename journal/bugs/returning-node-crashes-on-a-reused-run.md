# A returning node crashes on a run whose number was used again

Status: fixed

The tester of the operator's tools, a model, found it. A salvaged controller had forgotten a run, and its number was opened again with fewer subdetectors. An old node then crashed at every start.

`EventMachine.eventLacking` looked at a subdetector before it checked that the key belongs to the event. It now checks first.

`ForkedHistoryScenarioTest.aNodeReturnsToARunWhoseNumberWasUsedAgainWithFewerSubdetectors` shows it.
