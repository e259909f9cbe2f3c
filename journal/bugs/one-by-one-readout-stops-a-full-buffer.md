# A late readout that puts its subdetectors one by one can stop a full buffer

Status: open

Harm: stall

Meanwhile: Send all of an event's fragments at once.

**Found by** the tester of [offers and grants](../decisions/full-buffer.md), a model, and by an older test of the loans.

**How it shows.** Half-built events fill the buffer. A late readout serves several subdetectors, and sends each fragment until it is saved before it sends the next.
The buffer may stop after a few events, until an operator runs the status's command. Nothing is lost. A readout that sends all its fragments of an event at once is not affected.

**Cause.** Such a readout never offers all that an event lacks, so no event is sure to be built. To a node it looks like one live readout beside dead ones.

**What was done.** Each group's lowest offered event may use the room above the last reserve. That drains the buffer while the lowest events of a node's groups fit there together.

The status names the readout, where it blamed the next subdetector. It still advises a leave-out of the held-back subdetectors, which covers the event by the one offered fragment,
and then waits for each next one. In five stalls on real processes that cost no fragment. A node can't do the same unasked: if the subdetector is dead after all, the reserve is spent on an event that never ends.

**Tried.** In the test with a full index, the early readout begins the lowest event of every group. Five of those six are of no use yet, and take the room that the late readout needs.
So a lone offer was kept from beginning an event in a group that has half-built ones. That test then passed, as did `SkewedReadoutsScenarioTest`. It was not kept: it does nothing for events that have begun, which fill the same room once a third readout lies between the two.
And most cases of `RoomGrantScenarioTest` set themselves up by such a lone offer, so they could no longer show that grants work.

Two more rules were tried in the simulator. Giving that room only to the lowest event of the groups that a node owns left the test with a full index failing.
Giving it only to the lowest of the whole cluster passed that test, but the trial read the other owners' memory. It also can't help the second test, whose one event already is the lowest.

**What is left to try.** The owners could gossip each run's lowest offered event. Or `PUT` could say which other fragments of the event its sender holds, which such a readout would have to tell its library.

**Tests.** `FullIndexScenarioTest.alsoIfTheLateReadoutPutsItsSubdetectorsOneByOne` is expected to fail. `SkewedReadoutsScenarioTest.alsoIfOneOfThemPutsSeveralSubdetectorsOneByOne` passes.
`RoomGrantScenarioTest.norDoesOneThatIsNotQuiteOverfull` is expected to fail too: one small node that is not quite overfull stops such a readout.
