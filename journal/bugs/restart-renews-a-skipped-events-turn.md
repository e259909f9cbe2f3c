# A restart gives a skipped event a new turn, and completable events are given up

Status: fixed

The loans and the last resort that this tells of [were replaced](../decisions/full-buffer.md) in 0.10.0, and what it leaves open went with them.

**Found by** the checker of the last fixes, a model. It is new with [the turns at the last reserve](groups-together-use-up-the-reserve.md) (2470dc7c).

**How it shows.** Three nodes of 128M, and a run of four subdetectors with the default settings.

1. A writer fills the buffer with fragments of 30 KB. A second one takes the first reserve with its own.
2. After 4 s, two more put fragments of 60 KB in order, from event 1. They missed event 0.
3. One node is restarted 7 s after the buffer filled, and another after 18 s.

No event is completed, and after 30 s events are marked `SPACE`: about 200 of 2,500 when the trial ends. That breaks the promise that in-order readouts drain the buffer, and that only abandoned events are given up for them.
It did so in 3 of 6 trials. In two others a few events got through, which put off the last resort, and the readouts stood still for about 15 s after the second restart.
It passed with no restart, with no skipped event, and twice on a355837b.

**Cause.** Event 0 has the first call on the last reserve for half of `--full-after`. Each node times that in memory (`NextEvents`), so a restart begins it again,
and a group obeys all its replicas (`Reserve.worst`). A readout that is refused for that event's sake doesn't count as held up, so the node that wasn't restarted reaches the last resort.

**Fix.** Such a readout counts as held up, but as of one turn ago (`Fronts.holdUps`). So the last resort comes no sooner than half of `--full-after` after a turn has kept a readout out, wherever and whenever that turn began.
With no fault it comes when it did. Who gets a loan is unchanged. The script failed twice of two before, and passed twice of two after.

**Not taken.** Timing the turn by the group's longest `stuckMs`. It would miss a group whose replicas have all restarted, and give no turn to a node that fills later than its peers.

**Cost.** A restart still holds the readouts up for a new turn. Where large fragments have taken the last reserve, it also puts off the last resort by up to `--full-after`, and so does each further restart.

**Test.** `LastReserveScenarioTest.norDoesItInARollingRestart`.
