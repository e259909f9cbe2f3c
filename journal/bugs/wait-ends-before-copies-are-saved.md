# `cluster wait` returned before the late copies were on disk

Status: fixed

**Found by** `NodeCommandsTest.salvageFindsASurvivorAtANewAddress`, which failed once on a busy machine.

**How it showed.** After `cluster wait`, all nodes were stopped and two disks were lost. The survivor lacked a third of the fragments.

**Cause.** A fetched copy is durable only with the next checkpoint, up to 5 s later. The wait ended as soon as nothing was left to fetch, about a second too early in five tries of five.

**Fix.** Each replica must also have been seen complete, which includes that checkpoint.

**Where it ends.** Under load a replica is never complete, so there it is enough that it lacks only newer copies. Those that it fetched in the last 5 s then have their two other copies, as any new fragment has.

**Cost.** In a quiet cluster the wait takes up to 5 s longer.

**Tests.** `RestartSafetyTest.theWaitOutlastsTheLateCopiesOfWhatWasSavedBeforeIt`.
