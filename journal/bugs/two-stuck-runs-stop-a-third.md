# In a full buffer, two runs whose results nobody takes can stop a third

Status: open

Harm: stall

Meanwhile: Start their workers or archivers.

**Found by** `StuckRunsScenarioTest`, after changes that only moved messages in time. One of its cases failed, and after the next change another did instead.

**How it shows.** Two or three runs have no archiver, or a later stage without workers, and no hold. A further run that shares their workers stayed at 257 ready events.

**Likely cause,** not traced. Each run may borrow half of a stage's reserve for results, so two can take it all. [No reserve is enough for any number of runs](stuck-runs-can-owe-a-whole-reserve.md), but that doesn't show that two must stop a third.

**Test.** `StuckRunsScenarioTest.aRunDrainsBesideSeveralThatAreStuckAndNotHeld` has both cases, on ten seeds. They used to pass on one. The cases with one such run, and with three held ones, must pass.
