# A gateway's SIGTERM drops its last refusal counts

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A gateway refused 500 puts, and was terminated 0.2 s later. The run's summary counted none.

**Cause.** A client gathers refusals for a second, and only `close` sent them early. The hook at a JVM's end waited for puts alone. So a Java readout that ended without `close` lost its counts too.

**Fix.** The hook reports them, and waits up to a second for the controller. A terminated gateway starts no more puts, as those would be refused after the last report.

**Rejected.** Closing the gateway at SIGTERM: puts under way would end in doubt, where they are saved and answered now.

**Cost.** An exit with unreported refusals takes a second longer if the controller is down.

**Test.** `MainJobIT.aTerminatedGatewayReportsItsLastRefusals`, and `ConnectionTest.anEndingGatewayAnswersItsPutsAndStartsNoMore`.
