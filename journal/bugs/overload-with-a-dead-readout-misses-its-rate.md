# A modelled overload in which a readout dies saved 5% less than its test asks, with most seeds

Status: fixed

**Found by** a model, when `OverloadScenarioTest.withAReadoutThatDies` failed after a change of timing.

**How it shows.** The test asks for over 1,000 whole events a second, of one seed. On `a0c91769`, twelve seeds gave 868 to 1,014, with a mean of 952, and its own was the best. On `e7348b0a`, sixteen gave 884 to 1,012, with a mean of 946. Two of each passed.

**Cause.** The limit was met by that seed's luck. Where the rest goes was not traced, but 3 to 10% of the saved fragments are of [split events](onset-of-an-overload-splits-events.md).

**Fix.** It went with [the change that lets brakes go](../decisions/brakes-let-go.md). Eight seeds then gave 1,331 to 1,448, beside 855 to 1,008.

**Tests.** `withAReadoutThatDies`, and `thenSavesAThousandEventsASecond` for five seeds.
