# An interrupted first `cluster start` erased what had been saved

Status: fixed

**Found by** the tester of upkeep, a model.

**How it showed.** A put got `SAVED` while the command still waited for the warm-up. After Ctrl-C the folder was empty. A timeout, or one node's exit, did the same.

**Cause.** The command took its own failure for proof that the cluster had never served.

**Fix.** It stops the nodes and reads their disks. It erases the folder only if each is intact and holds no group of events. Otherwise it says that the data is kept.

**Not chosen.** Keeping everything from the moment that the command forms the cluster misses a cluster that `cluster init` formed meanwhile, and leaves nodes running after Ctrl-C.

**Test.** `SetupIT.aFirstStartThatIsInterruptedKeepsWhatWasSavedMeanwhile`. It freezes the command while the fragment is put, so it needs no luck.
