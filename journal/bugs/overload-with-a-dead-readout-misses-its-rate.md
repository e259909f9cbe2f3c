# A modelled overload in which a readout dies saves 5% less than its test asks, with most seeds

Status: open

Harm: test

Meanwhile: nothing. The rate is that of 0.17.0.

**Found by** a model, when `OverloadScenarioTest.withAReadoutThatDies` failed after a change of timing.

**How it shows.** The test asks for over 1,000 whole events a second, of one seed. On `a0c91769`, twelve seeds gave 868 to 1,014, with a mean of 952, and its own was the best. On `e7348b0a`, sixteen gave 884 to 1,012, with a mean of 946. Two of each passed.

**Cause.** The limit was met by that seed's luck. Where the rest goes was not traced, but 3 to 10% of the saved fragments are of [split events](onset-of-an-overload-splits-events.md).

**Tests.** That test asked for only 850 for a while. It has its old limit again, since its seed gives 1,021 on `99e003de0`, and any change of timing may fail it. `thenSavesAThousandEventsASecond` holds that limit for five seeds, and is expected to fail.
