# A flood of small fragments gets `NO_MAJORITY` on a healthy cluster

Status: fixed

**Found by** a reader of [the gateway's fuller count of memory](small-fragments-exhaust-gateway.md), and shown by the flood tester, both models. Before that fix the same flood ended the gateway with an `OutOfMemoryError`.

**How it shows.** Sixteen readouts each pipeline 24 batches of 4,096 fragments of 4 bytes at one gateway. Two thirds get `NO_MAJORITY` ("the gateway has no memory to ask an owner"), and none the `FULL OVERLOADED`
that the manual promises. The run's summary counts them under "no majority", and the status may say that puts reached no owner. With one batch in flight for each readout, all are saved.
The refused puts did nothing, and writers send them again.

**Cause.** Past its limit a gateway drops values and keeps keys, in 16 MiB of its reserve, so that an owner can tell retries from new fragments. Nearly all that a small fragment costs is its key, so that saves nothing.
The reserve is gone after 37,000 more fragments, and whole commands are then refused unread. Nothing slows the senders: a connection is paused at 32 MiB of its own, or once that part of the reserve is overdrawn, which refused commands never bring about.

**Rejected.** Answering `FULL OVERLOADED` unread. The command may hold the retry of a saved fragment, which must not get `FULL` (`RETRY`), and only an owner knows.
Counting them as overloaded in the summary alone would make it disagree with what the readouts were told.

**Tried.** Not reading a connection with 1 MiB unanswered while memory is half used. The flood above was then saved whole. But of 100 readouts' puts, 53% still got `NO_MAJORITY`, as one batch of each is more than fits.
It would also hold a connection's other puts behind one that waits for a slow group, so it was left out.

**Fix.** A batch [takes the room for all its keys](../decisions/room-for-keys.md) at its first word, and is read no further until it has that.

**Test.** `OwnTroubleTest.aBatchWithoutMemoryForItsKeysIsSavedOrRefusedAsOverloaded` and `batchesWaitInTurnAndAHolderThatSendsNothingIsClosed`.
