# An item that outgrows a segment stops every node, at every start

Status: fixed

**Found by** the tester of limits, a model.

**How it showed.** A block with 58,700 stream names stopped all three nodes with `IndexOutOfBoundsException`. So did a map at its limit in which 200 runs closed different blocks. Restarts ended in the same way.

**Cause.** A checkpoint wrote each item into one segment. A block's list of streams had no bound. The map stores equal settings once, so any change to a run can add a copy, but only some changes were checked.

**Fix.** A chunk that is larger than a segment is written in pieces. An extent that fills a segment goes on in the next, so no new field was needed. A block counts 1,024 streams by name, and more than that together. Every change to a run passes one check of the map's size, in `AdminCommands.revise`; only a run's close is never refused.

**Seen.** Both clusters that 0.13.0 could not start opened, gave their saved fragment, and restarted once more.

**Cost.** Past 1,024 streams a ledger has one total, by which a manifest is still judged. At 4 MiB of map, closes of blocks and holds get `INVALID`.

**Tests.** `LargeItemsTest`, `BlockTallyTest.streamsWithoutEndAreCountedTogether` and `AdminCommandsTest.closesOfBlocksAndHoldsCannotTakeTheMapPastItsLimit`.
