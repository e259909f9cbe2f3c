# Where a filter's result is kept

A trial fill with a Python farm had nowhere to put trigger bits, and an event that fired two triggers could go to one stream only.

| Option | For | Against |
|---|---|---|
| A further fragment | Any size, and no heap | A payload goes at once to a majority only. Repair, cleaning and salvage would all have to learn of a fragment that comes after completion, and every event would gain a 20-byte cell |
| In the keep's command, and then in the index | On every replica with the keep itself, under the same token | Takes heap until the event is archived, so it must be small |

We chose the index, with a limit of 16 KiB. At 1,000 keeps a second of 1 KiB, and an archiver's wait of 5 s, a cluster holds 5 MB a replica.
The reference fits in the padding of an event's object. A plain keep has the same command and checkpoint item as before, and the others have
a tag and an item kind of their own. Several streams are one string with commas, so `Action`, which is stored, did not change.

Results count toward the fill level, but that alone is no bound: a full index of events of 1 KB, each kept with 16 KiB, grows
seventeen-fold. Refusing every result in a full buffer would deadlock a run that keeps everything. So each group may always hold 256 KiB of
them (less on a small disk), and past that a keep waits while the buffer is full. Deletes in the same message go on.

An event is written to a file of each of its streams, so that a stream's folder can be shipped alone. It is deleted after the last. Names
that end in `.h5` are refused, because the manual's reader would take such a folder for a file.
