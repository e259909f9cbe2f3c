# One dropped fragment stopped a late readout for all of `--full-after`

Status: fixed

The loans and the last resort that this tells of [were replaced](../decisions/full-buffer.md) in 0.10.0, and what it leaves open went with them.

**Found by** a tester of the fixes, a model. [The fix for wild numbers](strays-stop-the-last-resort.md) caused it, and no release had it.

**How it showed.** About 750 half-built events of 100 KB filled three real nodes. Readouts caught up below them, and one dropped a fragment in 400. Four abandoned events of 2 KB caused 32 s of refusals.

**Cause.** A group lends nothing beyond abandoned events that take most of the room of its half-built ones. In a group that the clog had missed, a single event did.

**Fix.** They must also take over half of what the run's half-built events take in an average group of the owner's node (`Fronts.findClogs`). On the real nodes no refusal then lasted a second.

**Cost.** A group with few of a clog's events goes on lending, until the readouts are held up in another.

**Not tried.** A large cluster, where the clog may miss the owner's node altogether and fill only a follower.

**Test.** `SkewedReadoutsScenarioTest.oneDroppedFragmentDoesNotStopThemInAGroupThatTheClogMissed`.
