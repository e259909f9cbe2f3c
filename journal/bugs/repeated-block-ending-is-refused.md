# A repeat of a block's ending was refused once its run had ended earlier

Status: fixed

**Found by** the simulator, with seed 1802360 on `544e103a`. It came with level 15, and was in no release.

**How it showed.** An order to end a block at event 984 was recorded, but ended in doubt. The run was ended at 981, in that block. The identical repeat of the first order then got `INVALID`. Nothing was lost.

**Cause.** A closed block keeps the earlier of its own last event and its run's, and any other was taken for a change.

**Fix.** A later last event is no contradiction if the kept one is the run's.

**Test.** `EndingScenarioTest.aBlocksEndingMayBeRepeatedAfterItsRunHasEndedEarlier`.
