# Events were given up for space while kept ones held the reserves

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** Four readouts put in order into three full nodes of 128M, and the filter kept every event. The archiver was down, or had `--file-time 60s`.
After 30 s up to 2,332 events were marked `SPACE`, and the fragments that the readouts held for them got `EVENT_CLOSED`. The marks freed nothing, as those events were kept too.

**Cause.** A full group lends its reserves while the filters keep up, but a kept event repays nothing until it is archived. So the reserves ran out, and the last resort took the starved filters for a dead readout.
The simulator showed the same in a full index, for a run's own loans and for the node's.

**Fix.** A node is `Reserve.OVERDRAWN` also when it has nothing to lend, and to archive its kept events would change that (`CapacityMonitor.waitsForArchivers`).
A group goes by the same rule when kept events hold all of a run's loans of the heap (`Front.keptEventsHoldHeapLoans`). A refused readout then counts as held up, and only abandoned events are given up.

**What was rejected.** To stop a node's `StuckTimer` wouldn't do: a group goes by its longest stuck replica, which may have some reserve left.
To wait for any kept event at all would let a single one keep a dead readout's events for good.

**Cost.** If a readout is dead, the others use up the reserves and send again, and kept events hold a quarter of a segment or more, then `SPACE` waits until those are archived.
So a stream that no archiver takes can keep such a buffer full, until an operator archives it or marks the events. A put in a full index also looks at its run's loans once more.

**Tests.** `LateArchiverScenarioTest`. On real nodes, with one readout 1,100 events late and the archiver 80 s late, 114 events were given up before the fix and none after.
