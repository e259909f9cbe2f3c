# Damage to a checkpoint's manifest hides all of a disk's events

Status: open

Harm: loss

Meanwhile: If another of the node's peers was lost or rolled back too, keep the node stopped, and try `evbuf dump` again in case the read error passes.

**Found by** a fixer, a model, while making [dumps read past damage](dump-stops-at-damage.md).

**How it shows.** The manifest is a few blocks that list the index's chunks. If one is damaged, a dump has no event, and exits with 1.
A started node [can't see either](untrusted-disk-is-emptied-unread.md) whether it has what its groups have lost, and rejoins empty on their word. Both lose saved data only if another disk has failed too.

**Cause.** Nothing else says where the chunks are. They have no headers, and the disk holds one copy of the manifest.

**Not tried.** A second copy in another segment, or chunks that name their group and checkpoint. Keeping every such disk would make a power cut with one rotten block need an operator.

**Test.** `RescueScenarioTest.aDamagedManifestCostsNoEvent` is expected to fail.
