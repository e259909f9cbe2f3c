# After a machine is restored with its memory, a returning node can give up a short history unreported

Status: open

Harm: loss

Meanwhile: Never resume a node's machine from a snapshot of its memory. Boot it from the snapshot's disk instead.

**Found by** a fixer, a model, by reasoning, as the rest of [another bug](last-put-before-a-restore.md). Another model showed it in the simulator.

**How it shows.** A and C save puts, C learns that they are committed, and C crashes. A is put back to a snapshot with its memory, and goes on with B. C later gives those puts up if all of this holds:

1. No [echo](../dropped-puts.md#the-echo) stops A.
2. The group's [roll calls](../telling-histories-apart.md) can't tell. Either C crashed within about 200 ms of its return from an absence. Or the first history is under a second long, and its digests are lost. Or the group has had 64 other nodes since.
3. The events can't tell either. They have finished in the second history and left their retry window, or the group has ever been salvaged. Or C has been replaced, and so is sent no state to compare.

**What was tried.** Setting C's replica aside wherever the roll calls can't tell would close it. But [they can't after many ordinary failovers](../dropped-puts.md#where-the-roll-calls-cant-tell), each of which would then need an operator.

**What might end it.** Most of those cases are trails that are too short, since an owner has only the digests of the entries that it still tracks. If every replica saved its last thousand, setting aside might become rare enough.

**Test.** `TwoHistoriesScenarioTest.andItsEventHasLongFinishedWithAnotherValue` is expected to fail.
