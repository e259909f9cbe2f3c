# A trigger that obeys the busy signal has puts refused if a readout is seconds behind

Status: open

Harm: stall

Meanwhile: let writers resend, as they do by default. The fragments are saved once there is room.

**Found by** three testers, all models, on crowded cores. One saw 50,543 refusals. None could repeat it at will, so the cause is inferred.

**Cause.** The signal leads by a tenth of a node, or by 1 s of its growth and the time that puts take there. It knows nothing of what was triggered and still waits in a writer or a gateway.

**Not tried.** Writers would have to report their backlog, in all three libraries. That can't help a readout that is cut off, as in the test, since the cluster then hears what it would hear if nothing had been triggered. For that case the trigger itself would have to say what it has triggered.

**Test.** `SignalsLeadScenarioTest.theSignalAllowsForAReadoutThatIsSecondsBehind`, which is expected to fail.
