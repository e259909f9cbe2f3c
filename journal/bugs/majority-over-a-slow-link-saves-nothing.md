# A group whose majority needs a member behind 8 Mbit/s saves nothing

Status: open

Harm: stall

Meanwhile: Bring the dead node back, or mend the slow link.

**Found by** the tester of flow control and repair, a model, while edb136b8 was in the build.

**How it shows.** Of three nodes one returns behind a slow link, and another dies. No put was saved in 71 s, in one run. The link carried 31 MB for states of 10 MB, and the owner resigned four groups seventeen times each. Two runs at 4 Mbit/s saved nothing either, but there the shaper's short queue may be to blame.

**Likely cause, as read.** `OwnershipPolicy.giveUp` resigns to the slow member, and `dropCongestedData` empties the link.

**Test.** None yet.
