# A readout that had skipped events got no fragment in, and completable events were given up

Status: fixed

The loans and the last resort that this tells of [were replaced](../decisions/full-buffer.md) in 0.10.0, and what it leaves open went with them.

**Found by** the space fixer, a model, in a trial of [the throttled drain](skipped-events-throttle-the-drain.md). 0.9.0 has it.

**How it showed.** Three nodes of 128M, default settings, no fault, and three writers that put in order.

1. The first filled the buffer with fragments of 2 KB.
2. The second, with 16 KB and a buffer of 32M, took the first reserve.
3. The third started 7 s later, at event 3,200.

After 30 s, 7,468 events were marked `SPACE`, where 3,200 had been skipped. With `--range-width 4`, a buffer of 4M and 1,000 skipped, 7,673 were.

**Cause.** Every group's loans went to its lowest events, which the third readout had skipped. So none of its fragments was saved, and only saved ones showed how far a readout had got (`Reach`).
No event counted as abandoned, nor any readout as held up, and the last resort took the oldest quarter.

**Fix.** A full group's owner notes the lowest half-built event that each readout offers (`Waits`). Once that is offered again after 5 s, with no lower one between, the readout counts as having passed the group's earlier events.
Who gets a loan is unchanged. In both trials only skipped events were then given up.

**Not taken.** Counting any refused fragment: a writer's resends start anywhere, so events that it still holds would seem passed.

**Cost.** A few look-ups for each fragment that is offered to a full group. The abandoned events are given up `--full-after` after the readout is noticed, which in these trials was about 50 s after the buffer filled.

**Later.** It didn't help if the reserves were [used up altogether](event-lacks-more-than-the-reserves.md). Loans and the last resort are gone since [a full buffer gives nothing up](../decisions/full-buffer.md). So no skipped event costs another its fragments.

**Test.** Today, `StoppedBufferScenarioTest.orThoseThatLateOnesSkipped`. Drafts of the first test passed without the fix, as they skipped more than a quarter of the events.
