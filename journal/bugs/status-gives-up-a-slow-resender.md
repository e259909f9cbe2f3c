# The status advises leaving out a live readout that resends rarely

Status: open

Harm: misleading

Meanwhile: have readouts resend within a few seconds, and check that one is dead before you leave it out.

**Found by** a model, in the test of a full buffer.

**How it showed.** Readouts that resent every 30 s passed for dead after 25 s.

**Cause.** A refused fragment counts as offered only for a while, and the status doesn't know whether the readout is still connected.

**Tests.** `OpenStatusBugsTest`.
