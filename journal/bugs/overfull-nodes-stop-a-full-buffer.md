# Two overfull nodes stop a full buffer

Status: open

**Found by** the simulator, in one of 1,700 fresh seeds at `5bf0cfcf`:

    tools/simulate --trace 44000310

**How it shows.** One subdetector fills nine nodes of 1.5 MB with the half-built events of two runs, which use none of the farm's features. The other subdetector's readouts then get `FULL`
for two minutes, for fragments that would complete their events. Nothing saved is lost, but a full buffer is promised to drain for such readouts.

**Cause.** Not traced. At the end two nodes are overfull, with 0 and 3,402 bytes to grant. [The last reserve](reserve-wears-away-without-a-restart.md) has worn away before. It is not known whether 0.11.0 has this too.

**Meanwhile.** Obey the busy signal.

**Test.** Only the seed, which any change deals anew.
