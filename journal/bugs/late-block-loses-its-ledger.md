# A block that became final long after its neighbours lost its ledger at once

Status: fixed

**Found by** the tester of [the fix for pinned ledgers](one-event-pins-later-ledgers.md), a model. No release had it in this form.

**How it showed.** One kept event held its block back while the neighbours' ledgers went. Some 14 s after it was archived, the block's ledger got `TOO_LATE`.

**Cause.** A group that never had an event of the block has no tally for it, and so nothing that says since when it is final. It joined its forgotten stretches over the block as soon as it was.
By the code, 0.14.0 had a like fault: a group forgot all of a retired run with its last tally, though a later block might still hold events elsewhere.

**Fix.** A forgotten stretch notes when the blocks before it became final, and grows over them only when their own time is up. The blocks after a run's last tally are treated likewise.

**Cost.** Where a group has no events in the block before, a dropped ledger leaves 140 bytes for another two hours.

**Test.** `BlockTalliesTest.soHasALateBlockOfWhichThisGroupHasNoTally`.
