# Events were given up while their readout waited for deleted ones to be forgotten

Status: fixed

**Found by** the disk fixer, a model, as a cost of [its fix](new-events-overdraw-the-index.md).

**How it showed.** Deleted events filled the index, under a retry window above `--full-after`. A readout was refused the events before a half-built one, which was then marked `SPACE`.
That made next to no room, as the event stays in the index for its own window. Three real nodes with small heaps showed it too.

**Cause.** The last resort waited only for readouts that build events, or that abandoned ones hold up.

**Fix.** A readout that is denied a loan by deleted events counts as held up too (`Front.isDeniedLoans`). While it sends again, only abandoned events of its run are given up.

**Cost.** If another readout is dead, and the live ones keep sending events that come before half-built ones, `SPACE` may wait for up to the retry window.

**Test.** `OverdrawnIndexScenarioTest.aHalfBuiltEventIsKeptWhileItsReadoutWaitsForDeletedOnesToBeForgotten`.
