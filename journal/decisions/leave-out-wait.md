# A leave-out waits for live readouts

**The problem.** Ten readouts take turns at a subdetector's events. One dies, and the operator leaves the subdetector out. Each event was then built as soon as the other subdetectors were in,
so a live readout that was 20 ms behind lost 994 fragments of 1,000.

| Option | Why not |
|---|---|
| Leave out one readout | No node knows which events were its turn |
| Wait from an event's first fragment | One subdetector that runs ahead uses the wait up |
| Store the wait with the leave-out | A new stored form, and applying an entry still could not end a wait |
| **The owner marks an event 2 s after its last fragment** | Chosen, and the only one built |

Groups without room already kept leave-outs in the map, and had their owners mark the events. Now all do, so the budget for storing them is gone. Old logs replay as they did.
The 2 s are above a readout's usual lag, and below the 3 s after which late copies are made. There is no setting: a shorter `--incomplete-after` shortens it.

**In a full buffer** time says little, since a live readout may be refused here, or be held up at another group.

- To wait for as long as a fragment is refused can deadlock. A grant doesn't include a left-out fragment that nobody has offered yet, so such events may hold the whole reserve.
- It would also miss a readout that waits at another group. So the wait starts again for as long as most of the group's events are built, and workers can make room.
  At first any ready or claimed event of the run did that. Under a trigger that ignored the busy signal, events that trickled through the reserve then put the wait off for 30 to 45 s.
- When they can't, all waits end together, also those of the newest events, where the live readouts are. So only the older half goes at a time.
- A group may have only such new events, while others are about to free the room. So one whose fragment was refused gets 30 s.

**Seen** on three nodes of 128M, with two subdetectors and every tenth event's readout dead. Each was run once.

| Case | 0.9.1 | Now |
|---|---|---|
| The live readouts are 20 ms behind | All 900 fragments lost | None lost |
| The buffer has stopped, and the readouts resend. Then the command is given | Not run | None of 18,000 lost; the other 12,500 events took 18 s |

**Cost.** While a whole subdetector is dead, every event is 2 s late, and the buffer holds 2 s more. A readout that is steadily over 2 s behind still loses the events that are left out.

**Tests.** `LeaveOutScenarioTest`, with three planted bugs.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A subdetector that is left out may have live readouts beside its dead one. So an event that lacks nothing else waits 2 s after its last fragment, or after the order if that is later.
It is complete if the fragment comes by then. A readout that is further behind gets `EVENT_CLOSED`, so give a leave-out an end.

- A fragment that got `FULL` during the wait is waited for 30 s.
- In a full buffer the wait runs only while at least half of the group's events are half built, since workers can otherwise make the room. Then the older half of the waiting events goes on, and the wait begins again.
- A mark, a close or a timeout of the run ends the wait at once.
