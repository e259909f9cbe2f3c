# Many senders that stop inside large batches hold other batches up

Status: open

Harm: stall

**Found by** the fixer of [the case of headers alone](headers-hold-batches-up.md), a model.

**How it shows.** 400 connections each sent the first 10 KB of a batch of 4,096 fragments, and no more. Another batch at that gateway waited for 24 s. Nothing is lost.

**Cause.** Each books 3 MB, so some 44 fill the gateway. Only at its turn is a batch read further and found silent, and 2 to 4 s later it is closed.

**Considered.** Holding more than 8 KiB of each waiting batch would let 4,096 connections fill the memory. A shorter patience would close healthy senders on a busy machine.

**Test.** `OwnTroubleTest.norForBatchesThatStopAfterTheirStart`, which is expected to fail.
