# Room for results

**The problem.** An event grows after it is admitted: a verdict's result stays in every replica's index. So the verdict that frees room needs room.
Until 0.13.0 a full group had one reserve for each stage, less all results in that stage. Testers, who were models, showed three faults:

- [A quarantine refilled the reserve](../bugs/moved-results-refill-the-reserve.md), so results had no bound.
- [One run's results counted against all](../bugs/stuck-results-stop-other-runs.md), and its refused verdicts occupied a shared farm.
- [No share bounded them](../bugs/results-and-deleted-events-pass-a-share.md).

| Option | Outcome |
|---|---|
| Each run declares its largest result, which every event pays as it begins | Tried. It needs a setting, and one buffer paused at 7,000 events where 31,000 fitted |
| Each claim pays its stage's largest result, by a log entry | Tried. Seven scripts passed. Reserves grew by 56%, and two runs without later workers could exhaust one |
| One reserve for all stages, lent to an event until it is deleted | Reasoned only. Two events a group would move at a time, however small their results |
| **Bound each run's backlog, and record which results borrow** | Chosen. It has no setting and no further log entry |

## The rules in full

`ResultRoom` has them all. A stage's *backlog* is its run's results in all later stages of one group.

1. A run that has room for new events has room for results.
2. Otherwise the backlog may take a quarter of the group's part of the room above the last reserve. Each stuck run so leaves most of that to the next.
   At its share a run also gets no more than a sixteenth of its payloads and results, or 34 KiB if that is more.
3. Failing that, a result borrows from its stage's reserve of 34 KiB, if the backlog is within that. Beside other runs, the backlog must be within half of it, and within what the result leaves of it. A run's first result needs only fit. Nothing is lent for a held stage.
   The entry says which results borrow, and the event owes the reserve until its result is replaced or deleted. Every replica sets aside what is not lent.
4. A verdict without room waits. But it *gives way*, and gets `FULL` at once, if another run has events for the same workers, has lately had some, or has room for new ones. So it does after a minute in which its stage has had only refusals, since a run that has ended in this group may have events in others.
   While the group's nodes are under 85% and the share is not used up, it first waits out 2 s of refusals, as [a burst](../bugs/burst-of-results-gets-full.md) may only have used up a credit.
   A loop that serves several runs then gives the event back.
5. An event whose claim has ended twice after such a refusal is *set aside*. It is offered again, in its old turn, once there is room for a result like the last one refused. Without room, one is tried every 10 s, as its filter may decide otherwise by now. Only the owner knows which events are set aside.

Archivers need no room. A stage whose later stages are empty has no backlog and all its reserve. So a full buffer drains from the last stage backward.

## What failed

- In 0.14.0 claims passed by a run whose largest result might not fit. That [broke head starts](../bugs/head-start-yields-without-room-for-results.md) and held up the run's deletes. And whatever the margin, [a loop could fill](../bugs/two-stuck-runs-stop-a-third.md) with verdicts that had fitted when their events were claimed.
- Setting an event aside at its first refusal would save a try, but `HEAD_START` gives each event two.
- A reserve of three largest results made `ReturningFullScenarioTest`'s events no longer fit.
- Until 0.18.0 a run could borrow half of the reserve whatever others owed, so two stuck runs took all of it. Leaving as much as it takes costs two busy runs a third of their results under way, in a buffer that is at its last reserve.
- Half of the reserve for a lone run was too little beside an overfull replica.

## Cost

Reserves are 7% larger, and each packet between nodes has 8 more bytes. An event whose verdict gives way is filtered up to twice in vain.

So a farm reaches a younger run only after two turns for each older event whose verdict finds no room. That once took over a minute on a crowded machine, and was suspected to be a bug. It is the order that `HEAD_START` promises: no event may be passed before it has failed twice, and nobody knows a verdict before its filter has run.
The minute came from that test's workers, which gave events back one at a time. On three real nodes, four workers had 12,000 events of a stuck run before 1,600 of another:

| Workers | Verdicts that got `FULL` | Until the other run had drained |
|---|--:|--:|
| Their passes have no result, and all succeed | 0 | 2 s |
| They give back each refused event, and wait for that answer | 15,910 | 19 s |
| They give back a batch at a time | 16,504 | 3 s |
| One at a time again, but the other run has a `--head-start` | 0 | under 1 s |

`StuckRunsScenarioTest.anEventWithoutRoomForItsResultHasTwoTurnsBeforeItIsSetAside` holds the count of turns.
