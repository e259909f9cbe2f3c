# `cluster wait` returned before the late copies were on disk

Status: fixed

**Found by** `NodeCommandsTest.salvageFindsASurvivorAtANewAddress`, which failed once on a busy machine. The tester of suspected faults, a model, then showed it under load, and `RestartSafetyTest` failed once in CI without load.

**How it showed.** All nodes were killed as the wait returned. Two of three disks lacked over 230 of the 756 fragments that had been saved before it began.

**Causes.** The command inferred what a disk held from the ages of late copies and the interval of checkpoints.

- A fetched copy is durable only with the next checkpoint. A replica that lacked only newer copies passed for saved, whatever it had fetched since its last one.
- A follower that had an entry, but hadn't heard of its commit, lacked nothing yet, and passed for complete. This is the likely cause of the failure in CI; that run was not repeated.

**Fix.** Each replica reports up to which entry its disk has every payload (`Completeness`). The command waits until all have passed the longest log that it saw at first. It uses no clock.

**What failed.**

- Waiting to see each replica complete. Under load that happens only by chance, after 13 to 32 s.
- Allowing 6 s for a checkpoint. That left both causes.
- Counting only applied entries. After a restart in an idle cluster, the last, empty entry stays unapplied, and the wait never ended.

**Cost.** Under load the wait takes up to 5 s longer. A replica's report grows by seven bytes.

**Tests.** `RestartSafetyTest.underLoadTheWaitOutlastsThoseCopiesToo` reads the crashed nodes' disks, and failed before. `CompleteCopyScenarioTest` covers both causes at fixed times.
