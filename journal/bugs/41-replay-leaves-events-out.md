# 41. Replay of a run with two streams leaves events out, and exits 0

Status: fixed

**Found by** the archive tester, a model.

**How it showed.** 16,506 of 300,000 events never reached a filter, and the replay said that the run had finished them.

**Cause.** Files were taken in the order of their paths, so the second stream's events came after the run had merged the first's numbers into spans. They got `FINISHED`, which replay took at its word.

**Fix.** `ReplaySource` reads all event numbers first, and gives them out in rising slices of 4,096. A `FINISHED` is believed only if the run's ledger has the event. Otherwise the replay puts all others, and fails with the count.
That also covers two replays into one run, one stream after the other.

**Rejected.** An exact merge needs every overlapping file open at once, each with a window of 16 MiB, and ten archivers with 16 streams have 160.

**Cost.** A file is opened once for each slice that it reaches into.

**Tests.** `ReplayTest.theEventsOfAllStreamsArePutRoughlyInOrder` and `eventsThatTheRunWronglyCallsFinishedAreCountedInAnError`.
