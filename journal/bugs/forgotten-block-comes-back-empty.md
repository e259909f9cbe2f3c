# A forgotten block's ledger comes back, and says that all its events are missing

Status: fixed

**Found by** a model that read the code, before any release had blocks.

**How it shows.** All of a group's events of one block wait, while 256 KiB of later blocks' ledgers become final. The waiting block's ledger gets `TOO_LATE`.
Once its events have gone, forgotten blocks answer as final and empty, and a copy of the state differs from the original.

**Cause.** A group forgets all blocks below one number, and stopped at the first tally that was not final. A block of which no event has gone has no tally, so the number passed it, and later moved back.

**Fix.** A tally is forgotten only if no event up to its block's end is held. All three cases of `BlockTalliesTest` failed without that. No seed closes so many blocks.
