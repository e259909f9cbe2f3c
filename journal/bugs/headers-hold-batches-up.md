# Connections that send only a batch's header hold other batches up

Status: fixed

**Found by** the author of [the room for keys](../decisions/room-for-keys.md), a model.

**How it shows.** 400 connections each sent the header of a full batch, and no more. Other batches at that gateway waited for about 20 s. Nothing is lost.

**Cause.** A header booked 3 MB, and batches wait in one queue. A silent holder is closed after 2 to 4 s, but its time starts only with its turn.

**Fix.** A batch asks for its room only once 8 KiB have followed its first word, or the least that its words can take. Until then it holds only those bytes, and has no place in the queue.
Behind 400 headers, a batch of 500 was saved in 0.4 s, and behind 400 starts of 2 KB in 0.1 s.

**What is left.** Senders that [stop later in a batch](stalled-batches-hold-others-up.md).

**Test.** `OwnTroubleTest.aWholeBatchDoesNotWaitForHeadersToBeClosedInTurn`.
