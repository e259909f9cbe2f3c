# The status advises leaving out a live readout that resends rarely

Status: fixed

**Found by** a model, in the test of a full buffer.

**How it showed.** Readouts that resent every 30 s passed for dead after 25 s: the status said that they had fallen silent, and advised a leave-out.

**Cause.** A refused fragment counts as offered only for a while. After that, the status took every silent readout alike.

**Fix.** A readout whose last event was refused *owes a resend*. The status says just that, and for how long. Its advice is to give nothing up while the readout runs. No node can tell more: such a readout and one that died after its refusal send the same, and a link through a gateway outlives either.

**Test.** `DoubtfulBlameTest.aReadoutBetweenTwoSlowResendsIsNotTakenForDead`. As an expected failure, it had forbidden any mention of a leave-out, which would have left a dead readout's operator without the command.
