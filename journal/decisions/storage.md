# Storage: one file, with checkpoints inside it

## The problem

A node writes 49 MB/s at the target, and 660 MB/s when three share the fastest load that one disk can take. It holds 14.4 million
fragments, nearly all deleted in order, but 1% are kept and a few are stuck. It must restart within 5 s.

## Where payloads go

| Option | Bytes written a payload byte, three copies | |
|---|---|---|
| A Raft log, and a store beside it | 6 or more | halves the rate that a disk can take |
| The log is the store | 3 and a little | chosen: 3.11 measured at 7,000 events/s, 3.22 at 1,000 |

With an fdatasync after each MiB, one disk took 1,960 MB/s with direct I/O over existing blocks, 1,370 buffered over existing
blocks, and 600 as buffered appends, at 15%, 61% and 70% of a core a writer. So the file is filled with zeros once, and reused.

## Where checkpoints go

These were weighed by arithmetic, not built.

| Option | Why not |
|---|---|
| A whole snapshot of each group, in turn | At 5% of the writes, a restart replays a fifth of the disk: 6 GB. Freeing space when full needs room for all 400 MB |
| Deltas in the log itself | Hashes of deleted events outlive the log around them. At 8,000 events/s the log wraps in 1.5 s, and copying 64 MB of them each time would add 6% |
| Deltas in files of their own | Creation, renames and folder syncs to get right, and a disk that something else can fill |
| Deltas in segments of their own, in the same file | Chosen. The simulated disk is then just an array of blocks |

The price is that a first start writes the whole capacity (about 2 s for three nodes of 1 GiB), and that capacity is fixed.

## Traps that shaped the format

- A recycled segment holds records of the same sizes at the same offsets, so a torn batch can be completed by perfectly valid old
  records. Each batch header therefore holds a digest of its own records' checksums.
- After a torn tail is cut, a complete later batch may still lie behind it, and line up with what is written next. The salt changes at each start.
- If the first block of the last segment rots, a search by headers would not find that segment, and the log would seem to end
  early. Each batch names the next segment instead.
- With superblocks written alternately, rot in the newer leaves the older, whose segments may have been reused. Both are written,
  the stale one first, before anything is freed.
- Checksumming fragments by CRC would make all that end in their own CRC compare equal, so retries are compared by XXH3.

## The rules for space, reads and damage, as of 0.12.0

A segment is free once a durable checkpoint has no pointer into it. When space is short, the node empties sparse segments:

1. It copies their surviving payloads forward.
2. It syncs.
3. It records the new places in a checkpoint.
4. It frees the segments.

A segment is worth that with 30% of garbage, which includes its unused end if its survivors are small enough to pack. A start estimates that end from the survivors. With 5% it is too, if begun events are refused, or the node holds the trigger back while nothing is deleted.

A freed segment is reused after a gigabyte of further log, in preference to older ones. So a buffer that keeps up writes to little of its file.

Any claim, mark or copy may change all of the index, so the last of [the reserves](../../server/storage.md#reserves) is always free. Checkpoints have segments of their own, so one of everything
frees all that the earlier ones took. A node writes such a one when old copies are in the way. So **the index is charged twice its size when it grows,
and no checkpoint takes room from anyone** (`Space`).

- An entry pays for the events that it begins and the results that it keeps as it enters a log, at the owner and at each follower (`IndexGrowth`).
  A follower that lacks the room doesn't take it, and later gets the group's state instead.
- A held event is charged the most that it can grow to without a result: 248 bytes, and 20 for each subdetector.
- A group is charged its first 32 KB of results from the start, so even an overfull replica takes them as it takes a delete.
  A full group takes more only if the replicas that still follow its log have room.
- The map is one item, and is charged as much again for the end of a segment that it may leave unused. An owner delays a new run's config that has no room, and refuses its puts as `FULL`.
- Room that a group's index gives up counts once a checkpoint has made that durable (`IndexReserve`).
- Earlier versions could use up the reserves. A start enlarges such a file by what it lacks, as `node resize` would. The folder's file `capacity` then notes its first size, which fixes that of its segments.
  Each start fills the added part's holes, until the empty file `allocated` says that it has none.

An owner admits a put only if its fullest replica has room. It leaves behind a minority that has the room, but whose slow disk has yet to free it. Payloads that a replica has yet to fetch count as used space.
The index has a limit on the heap too, which keeps room for a copy of the largest group (`IndexRoom`).

A read comes from the newest segments, which are still in memory, or through a cache of 8 KB blocks. Neighbouring blocks are read together.
The first claim on a range reads the rest of that range ahead.

A batch's checksum is salted anew at each start, so a segment's old contents never replay. A record's head and its values have separate
checksums. So a damaged payload costs only a fetch, while a damaged head costs the node its identity: it rejoins empty. Before it does,
each group's owner confirms that a majority holds all that it held.

A read error may pass, so a payload's damaged copy keeps its place until a good one has replaced it, in checkpoints too (`DamagedCopies`).
Meanwhile it counts as lacking, its segment is not emptied, and `Rereader` tries it up to four times a second. If it reads right, it is copied forward and serves again.
A node without room to replace them all replaces those of one segment at a time, which can then be emptied (`Unpinning`).

The scrub reads 1.5 MB or 1,500 fragments a second, whichever is less. It reads the disk even where the payload is still in memory.

The last half of the first reserve is for each group's lowest offered event. The third also takes late copies, and up to 256 KB of each full group's results.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Failure | What clients see | What the cluster does |
|---|---|---|
| A disk is slow | Little, as the other replicas are a majority | An owner whose disk stalls, in a sync or a read, steps down. For one dead sector it does so only if another replica would do better |
| A disk hangs | The same | After 5 s the node counts as down, and is replaced like a dead one |
| A part of a disk fails its reads for a while | As for a payload that rots | The copy is kept until a peer's replaces it, and serves again once it reads right. A group of one replica waits 60 s for that before it moves |
| A disk fails every read for a while | The same | Its reads wait, and nothing is taken for damaged. A start fails, and says why |
