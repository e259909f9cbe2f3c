# Telling a damaged tail from a torn one

## The problem

Recovery cut off whatever it couldn't read at the log's end, unless a later batch said that it had been synced. Damage of 64 KiB
took a batch and its witness together. `inspect` said INTACT, a saved fragment was gone, and another value for its key was saved.
The manual put the window at a few milliseconds; it lasted until the next checkpoint. The simulator had missed it because it
rotted single blocks at random. With a fault that damages a run of blocks at the tail, 8 of 60 seeds failed.

## Options

Only the last was built.

| Option | |
|---|---|
| Call every bad tail damage | A power cut tears tails on all nodes at once, and leaves no majority |
| Record the position in the same sync as the batch | A power cut may keep the position and lose the batch, with the same result |
| Record it with the next round, and acknowledge then | One sync a round under load, but two rounds and two wake-ups for every put |
| Two position blocks of their own | An old file has no spare block. They would take a segment, 3% of the smallest file, which a full node can't give |
| **The position in the two superblocks, written in turn** | No space and no migration. One disk job writes, syncs, writes a superblock and syncs |

A round without entries or votes writes no superblock. The batch that a quiet node wrote to vouch for its last is gone.
The log keeps out of the first segment while another is free, so one run of damage can't easily reach a superblock and the tail.
If the newer superblock *and* the tail are damaged, the disk looks one round older, which is for its peers to notice.

## What it costs

A bare loop of direct writes and fdatasync, 600 rounds of each kind in turn, at a load average of 33 on 32 cores:

| Batch | Median ms, without / with the position | CPU µs a round, without / with |
|---|---|---|
| 4 KiB | 0.69 / 1.66 | 210 / 438 |
| 256 KiB | 0.59 / 1.11 | 183 / 348 |

So a put waits for one more small sync, 0.5 to 1 ms here. `steady` for 8 s could not resolve that at load averages of 66 to 110,
and its second column includes other changes since 0.4.0:

| | 0.4.0 | With the position |
|---|---|---|
| 1,000 events/s: put p50, ms | 71 | 56 |
| 200 events/s, three runs: put p50, ms | 47, 66, 40 | 88, 56, 66 |
| The same runs: server CPU, ms an event | 9.5, 8.8, 11.1 | 8.2, 10.4, 11.1 |
| The same runs: bytes written a payload byte | 3.14, 3.13, 3.16 | 3.16, 3.19, 3.17 |

## After a failed fsync

Without direct I/O the kernel may go on showing pages that it failed to write, and call them clean, so syncing at the next start
does nothing. Java 17 can't drop them. Cutting the log at the recorded position was the first idea, but one rotten superblock would
then cut off an acknowledged round. So a start replays all that is intact, and writes the unrecorded batches and the newer
superblock again before it builds on them.

## When the tail is damaged

Seed 9900312, one of 20,000, showed that this second write can destroy evidence. A node found its tail damaged and set out to rejoin empty. It first wrote
the newer superblock again, and a power cut tore that. The older one made the damage look like a torn tail, so the node came back as itself, one round older.
A start that replays nothing now writes the older copy first.

By reading, one such path remains: a rotten value in the last batch, and then a power cut in the next start's first write. The disk then looks one round older,
which is for its peers to notice.
