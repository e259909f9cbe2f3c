# The advice for a damaged kept event deletes its intact fragments

Status: fixed

**Found by** a model that audited the journal. A tester of leads, also a model, showed it on real processes.

**How it showed.** Every copy of one of a kept event's 40 fragments rotted. The archiver wrote none of the other 39. The status advised to claim and delete the event. After that the 39 were gone, and the ledger counted the event as archived.

**Cause.** An archiver gave the whole event back on `DAMAGED`, and the only way to end that was a delete by hand.

**Fix.** The archiver then reads each fragment alone, and writes those that it gets into the folder `_damaged`, with state 3 for the others. The event stays in the buffer, since the error may pass, and goes to its own streams once it is whole.
The advice is now `evbuf archive --give-up-damaged`, which deletes such an event only once that file is durable. An event that is not yet kept is to be kept first, where the advice was to delete it unread. So an event that is given up, which the ledger counts as archived, has all its readable fragments in a file.

**What was rejected.**

| Option | Why not |
|---|---|
| The row in the event's own streams | Readers take any copy of a repeated event, and would pass over the whole one that may follow. A block's manifest would say `complete` |
| Deleting the event at once | `DAMAGED` is also the answer while the only good copy's node is down |
| Having the operator look for the file, and then delete by hand | One slip loses the rest, and the claim has to win against the archivers |

**Cost.** A search takes a call for each subdetector, and a deadline for each unreadable one. An archiver makes four at a time, and one for each event in its life. So several archivers, or one that restarts, repeat the row.

**Tests.** `DamagedEventTest`.
