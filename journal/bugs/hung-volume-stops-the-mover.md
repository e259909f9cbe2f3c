# If one stream's volume under `--move-to` hangs, no other stream's files are moved

Status: open

Harm: stall

Meanwhile: Mend the volume. Nothing is lost, and `/health` shows the hang.

**Found by** the connectors' tester, a model.

**How it shows.** One stream had a volume of its own at the destination, which was frozen. No file of the healthy stream was moved, the spool filled, and archiving stopped at 1,656 of 3,000 events. A full volume holds nothing up.

**Cause.** A mover has one thread, and a call into a dead disk can't be ended.

**What was weighed.** Nothing was built. Each folder needs a thread of its own, as the archiver's streams have. The listing can hang too, and a pass that leaves a folder out must still keep its manifests back and count as failed.

**Test.** `HungVolumeTest.anotherStreamsFilesAreMoved` is expected to fail.
