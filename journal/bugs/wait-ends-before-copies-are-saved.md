# `cluster wait` returned before the late copies were on disk

Status: fixed

**Found by** `NodeCommandsTest.salvageFindsASurvivorAtANewAddress`, which failed once on a busy machine.

**How it showed.** After `cluster wait`, all nodes were stopped and two disks were lost. The survivor lacked a third of the fragments.

**Cause.** A fetched copy is durable only with the next checkpoint, up to 5 s later. The wait ended as soon as nothing was left to fetch, about a second too early in five tries of five.

**Fix.** Each replica must also have been seen complete, which includes that checkpoint, or have lacked nothing 6 s ago.

**What failed,** as a tester of the fix, a model, showed. At first only being seen complete counted. Kept events' copies are fetched at once, so under such a load the wait ended by chance, after 13 to 32 s.

**Where it ends.** Under load a replica is never complete, so there it is enough that it lacks only newer copies. Those that it fetched in the last 5 s then have their two other copies, as any new fragment has.

**Cost.** The wait takes up to 6 s longer.

**Tests.** `RestartSafetyTest.theWaitOutlastsTheLateCopiesOfWhatWasSavedBeforeIt` and `aCopyThatKeepsFetchingCountsOnceACheckpointHasBeenDue`.
