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
