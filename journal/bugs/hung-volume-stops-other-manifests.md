# If one run's volume hangs, the archiver writes no other run's manifests

Status: open

Harm: stall

Meanwhile: Mend the volume. The manifests then follow, and `/health` shows the hang.

**Found by** the connectors' tester, a model.

**How it shows.** The folder of one run was a volume of its own, which was frozen just before its block became final. Another run was closed and archived, and had no manifest a minute later.

**Cause.** One thread writes all manifests, and a call into a dead disk can't be ended.

**What was weighed.** Nothing was built. Each run needs a thread and a watch of its own, and the locks on the notes, which belong to the process, must then hold between threads.

**Test.** `HungVolumeTest.anotherRunGetsItsManifest` is expected to fail.
