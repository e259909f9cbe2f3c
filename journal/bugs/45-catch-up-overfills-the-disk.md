# 45. A returning or overfilled node stops at every start

Status: fixed

**Found by** the tester who kept the record of requests, and by the storage tester, both models.

**How it showed.** A node of 128M returned to two of 900M, which had taken 1,800 events of 4,096 subdetectors. It exited with `the last reserve of
space ran out`, and did so at each later start.

**Cause.** A follower took any entry without payloads as if it cost nothing. But a put without its payloads still begins events, and a keep brings its
result. A start must checkpoint before it does anything else, so the node could never start again.

**Fix.** `IndexGrowth` counts what each entry will add to the checkpoint, with each event once however many unapplied entries name it. A follower takes
the entry only if that fits twice, as [44](44-checkpoints-eat-the-reserve.md) explains, and a committed one only if the heap has room too. One that must
wait gets the group's state once the farm has made it small enough. A file that 0.6.0 left in this state is enlarged at its start.

**What failed.** Charging each row as a new event needs no look-up, but counts an event once for each readout. Counting only what has been applied
misses the entries that a restart replays.

**Cost.** See 44.

**Tests.** `SpaceScenarioTest.aSmallNodeTakesNoMoreOfWhatItMissedThanItCanCheckpoint`. The one for large results passed before the fix too.
