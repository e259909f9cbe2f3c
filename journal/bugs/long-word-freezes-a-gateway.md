# One mistaken command freezes or ends a gateway

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** A fragment of 4 MiB in the place of a command's name held other readouts up for 75 s. With 16 MB of `STAGES`, the gateway ran out of heap.

**Cause.** Words of any length were put in capitals or split, on the connections' thread.

**Fix.** A command's name or keyword has at most 64 bytes, and any other text 32 KiB. A longer one is refused before it is decoded.

**Test.** `ShortMemoryTest.aFragmentInThePlaceOfANameIsRefusedUnread`.
