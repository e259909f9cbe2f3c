# A node that gets no large packets tells triggers that an empty buffer is full

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** One of three nodes began to lose its peers' large packets while the buffer was full. The farm emptied the buffer and puts were saved, but two of seven gateways said `FULL` in 120 of 120 samples.

**Cause.** The node never got the deletes. Its peers [counted it as sick](66-deaf-or-hung-node-counts.md) and dropped its warning, but it didn't itself, and told the clients that followed it.

**Fix.** A node leaves its own fill and warnings out of the signal while most of its neighbours say that their data doesn't reach it. It passes on what it hears from them.

**Cost.** None found. Such a node speaks for itself until those links count as stalled, which takes 3 to 5 s.

**Tests.** `SickNodeScenarioTest.aNodeThatGetsNoDeletesTellsNoTriggerThatAnEmptiedBufferIsFull`. It failed before with three nodes. With 4 and 12 it passed.
