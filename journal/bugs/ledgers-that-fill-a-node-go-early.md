# Once ledgers fill a node, the oldest go before their two hours are over

Status: limit

**What it takes.** A node is 75% full, and a quarter of it is the ledgers of blocks. An archiver that then comes back too late writes a manifest that isn't `complete`. No event is lost.

**Why no fix exists.** Each ledger has counts of its own, and blocks may be as small as one event. So for any node there is a rate of blocks at which an hour's ledgers don't fit.
It must then forget some, or refuse events for the sake of their bookkeeping. It can't forget just those that are no longer needed, as it never learns which archivers have yet to write a manifest.
A block that nobody closes can't be forgotten at all, since it may get more events. Its 100 bytes stay until it or its run is closed.
