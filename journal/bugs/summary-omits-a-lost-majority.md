# A run's summary omits the time without a majority

Status: fixed

**Found by** a [tester of 0.10](../measurements/tests-of-0.10.md), a model. 0.9.1 has it too.

**How it showed.** Two nodes of three were dead for 17 s, while a writer held its fragments and no trigger followed the signal. The summary had no refusal, and 1.6 s as stopped, from one `evbuf busy`.

**Cause.** A node that reaches only a minority may be cut off, so it counts a stop only while a client confirms it. But it went on counting uptime, so the controller found no outage either.

**Fix.** Such time is no uptime. That alone made a controller that was cut off from a working majority record 15 s of 20 as stopped, so an owner finds no outage while it is in doubt itself.

**A like case** is [a bug of its own](summary-misses-an-outage-that-spares-the-controller.md).

**Tests.** `WholeOutageScenarioTest.soDoesOneThatASingleNodeOutlives` and `norDoesAControllerThatIsCutOffFromMostNodes`.
