# Many senders that stopped inside large batches held other batches up

Status: fixed

**Found by** the fixer of [the case of headers alone](headers-hold-batches-up.md), a model.

**How it showed.** 400 connections each sent the first 10 KB of a batch of 4,096 fragments, and no more. Another batch at that gateway waited for 24 s. Nothing was lost.

**Cause.** Each booked 3 MB, so some 44 filled the gateway. Only at its turn was a batch found silent, and only its closing, 2 to 4 s later, freed the room.

**Fix.** Once memory is half used, a batch that is silent for 50 ms keeps only what it has sent. If it goes on, it asks for the rest again, ahead of new batches. A pause costs a healthy sender only that turn, so the patience can be far shorter than for a closing.

Behind 400 such starts, a batch of 500 was answered in 0.9 s, where 0.14.0 took 14 s. Sent 0.3 s after them, most of its fragments got `FULL OVERLOADED`; sent after 1.5 s, all were saved in 0.2 s. Behind 400 that lacked only their last bytes it took 4 s, and not 26. Each is one run.

**Not taken.** Holding more of each waiting batch would let 4,096 connections fill the memory. Taking room word by word lets healthy batches wait for each other.

**Cost.** A batch that has paused, and then finds no room for its rest for 2 to 4 s, is closed. Such batches could otherwise hold all memory. Bytes that stalled senders have really sent are [a bug of their own](stalled-senders-hold-what-they-sent.md).

**Tests.** `OwnTroubleTest.norForBatchesThatStopAfterTheirStart`, and the three on pauses beside it.
