# A full buffer stays stopped if its events each lack more than the last reserve, even after room for one was freed

Status: open

Harm: stall

Meanwhile: mark many events incomplete at once, so that the first few events fit together, or add capacity. Nothing is lost unasked.

**Found by** [a tester of full buffers](../measurements/full-buffer-test.md), a model: two fragments of 4 MiB on nodes of 128M, or 36 of 300 kB on 512M. It passed for a limit, until the checker of the changed tests, another model, ran a test's old form.

**What it takes.** No event is built, and none fits the last reserve of a majority of its group. That reserve is smaller on an *overfull* node, as when a readout died after its event had been granted room.
The status names the event and the command that lets others go.

**How it shows.** In the simulator, an operator freed 570 kB where a whole event took 480 kB. The buffer filled again, built no event, and stood still for the 100 s that were watched.

**Cause.** `RoomGrants` skips a covered event that is too large for the reserve. Room that comes free is then ordinary room, and the readouts that are ahead spend it on later events.

**The proof that failed.** It said that an event's first fragment doesn't tell the size of the others, which may fill a whole node. That does show that some buffers must stop. But a covered event's size is known from its offers.
And an event of two subdetectors lacks at most 4 MiB, which a node could keep back.

**Not tried.** While a covered event is too large, room that comes free could be set aside for it, and later events refused.

**Tests.** `OutgrownReserveScenarioTest.alsoIfReadoutsGoOnToLaterOnes` is expected to fail. The case beside it passes with the same room, as its readouts send only the first event.
