# Events are given up as abandoned while their readout still sends them

Status: fixed

**Found by** the tester of the fix for [kept events that hold the reserves](given-up-while-the-archiver-waits.md), a model. It is what remains of that bug.

**How it showed.** Three full nodes of 128M, a filter that keeps every event, and an archiver with `--file-time 60s`. A late readout pipelines 1,000 fragments in order, and sends the refused ones again every 8 s.
All the events that it still held were marked `SPACE`, 293 and 184 in two trials, and their fragments got `EVENT_CLOSED`. With a resend every second none was. Before that fix 753 were.

Four Python writers with their default buffers, one 1,100 events late, lost 9, 453 and 3 events in three trials on overloaded cores. With the cores nearly to themselves they lost none. Their rounds were not timed, so [a race](given-up-as-room-comes-free.md) may be the cause instead.

**Cause.** Pipelined puts overtake each other, and later fragments take the last room. The readout has then gone past the earlier events (`Fronts.isPassed`).
All that protects those is `Front.lowestRefused`, which forgets a refusal after `Front.RESEND_MS`, 5 s. But the readout counts as held up over gaps as long as `--full-after` (`LateReadouts.lasts`).
So once a wait for the archiver has lasted that long, any gap of over 5 s at a group gives its overtaken events up. A writer resends its whole buffer in turn, so a large buffer or a slow link makes such gaps.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Nothing counts as abandoned.

**Tests.** `LateArchiverScenarioTest.soItIsIfARoundOfResendsIsSlow` and `SkewedReadoutsScenarioTest.theyGetOnHoweverSeldomTheyTry`.
