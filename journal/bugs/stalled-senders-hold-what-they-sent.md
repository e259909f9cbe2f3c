# Senders that stop after filling a gateway's memory with their bytes hold others up until they are closed

Status: open

Harm: stall

Meanwhile: Let writers resend, as they do by default.

**Found by** the fixer of [the case of booked room](stalled-batches-hold-others-up.md), a model.

**How it shows.** Behind 400 batches that lacked only their last bytes, another waited for 4 s. Where the stalled senders' values fill the memory, others' new fragments get `FULL OVERLOADED`. Nothing is lost.

**Cause.** A batch that pauses keeps all that it has sent.

**What was weighed.** This was first taken for a limit, since a batch's start must be kept or its connection closed. A tester, a model, pointed out that its values could be reduced to digests, and then be refused if they are new. That was not built. It would refuse the fragments of a healthy sender that paused, and free nothing of the keys.

**Test.** `OwnTroubleTest.theValuesOfAPausedPutMakeWayForAWholeOne` is expected to fail.
