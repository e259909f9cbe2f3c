# A few kept events that no archiver takes stop the last resort

Status: fixed

**Found by** the tester of the fix for [kept events that hold the reserves](given-up-while-the-archiver-waits.md), a model. That fix caused it, and names it as its cost.

**How it showed.** Three nodes of 128M. A closed run has left 5 to 6 MB of kept events in a stream that the archiver doesn't take. In the next run, of four readouts of 500 KB, one is dead and the others start 3 s apart.
In both trials the buffer stayed full, with nothing to claim and no `SPACE`, for the 100 s that it was watched. Nothing is lost, and the status names the silent readouts and the kept events.
`SPACE` came on time before that fix, and with an archiver for that stream. So it did when the live readouts left some of the reserves, as when they were in step.

**Cause.** `CapacityMonitor.waitsForArchivers` counts all of a node's kept and quarantined events, of any run and age, and a quarter of a segment can be enough.
Here half-built events took the reserves, and would take whatever an archiver freed. The refused readouts count as held up all the same, and the dead one has gone past no event, so none is abandoned.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). No rule for giving up looks at kept events.

**Test.** `StoppedBufferScenarioTest.alsoBesideKeptEventsThatNoArchiverTakes`.
