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

By reading, one such path remained: a rotten value in the last batch, and then a power cut in the next start's first write.

## Two copies can't be enough

Seed 77015592 was the third bug of this kind, and each had got a rule of its own. So we wrote `EveryCrashTest`, which runs the real store through every order
of kills, failed syncs, power cuts and one rotten block. On 0.5.0 it at once found yet another: with the second superblock zeroed and the first torn, a disk
full of data passed for a new one.

The cause is common to all. A start sees a newer and an older copy, and can't tell two worlds apart:

| The newer copy is | The only record of the last acknowledged round is | A torn write there |
|---|---|---|
| Durable | The newer | Lets rot in that round pass for a torn tail |
| In the page cache alone, after a failed fsync | The older | May leave no superblock at all |

Whichever it writes first is wrong in one of them.

| Option | |
|---|---|
| Always write the older first | Gives up the protection after a failed fsync |
| Read past the page cache | Direct I/O does. Where a file system has none, Java 17 can't |
| Acknowledge only once both copies have the position | A third sync for every round |
| Call a bad superblock with a bad tail damage | A zeroed batch looks like the end of the log |
| **A third copy** | Nothing more for a round, and one more small write for a checkpoint |

We had thought that an old file has no spare block. But segments are multiples of 256 KiB and start at 8 KiB, so any capacity in whole MiB leaves
248 KiB or more at the end. Of other sizes, at most one in 320 leaves nothing, and that file grows by a block when it is opened.

"Overwrite the oldest" was not yet right. If the syncs of several starts in a row fail, each moves on by one copy, and the last reaches the only durable one. So a start overwrites
a newest copy that merely repeats the one before.

| Search | States | |
|---|---|---|
| 3 faults anywhere | 114,000 | In every build |
| 4 faults, all but the first in a start's first two syncs | 66,000 | In every build |
| 5 such faults | 491,000 | Once |
| 4 faults anywhere | 5.2 million | Once, in 3 minutes |

What is left:

- Two rotten blocks, the newest superblock and the last batch, still make a disk look a round older. That is for its peers to notice.
- A file of format 3 has no third copy, so its first start writes no batch again. If 0.5.0 stopped on a failed fsync, without direct I/O, and is upgraded
  with no reboot between, a batch that the cache alone held later shows as damage.

## Can the second sync go?

No. With one sync, "the position is there and the batch is not" follows both from a power cut before the acknowledgement and from rot after it. The node must go
on in the first case and must not in the second, and no number of copies tells them apart.

Writing the superblock with `O_DSYNC` saves a system call, and a flush where the device has forced unit access. This virtual disk has none, and it gained nothing,
so it was not built. The same bare loop, at a load average of 35:

| Batch | Median ms: no position / write and fdatasync / `O_DSYNC` | CPU µs a round |
|---|---|---|
| 4 KiB | 0.16 / 0.32 / 0.32 | 47 / 92 / 91 |
| 256 KiB | 0.26 / 0.46 / 0.45 | 58 / 109 / 107 |

## A checkpoint on a slow disk

The third write shifted the simulator's random numbers, and a put in `SlowDiskScenarioTest` took 106 ms. We first blamed the threshold for a late disk, and then the
test's small ring. In fact a checkpoint had begun in a slow round, and its slice took the write backlog past half the ring, where puts wait. A slice grows with the disk's slowness,
up to 16.5 MB, which is half the ring of the smallest real node. It is now at most an eighth.

## The position in two copies

The table above says that recording a round in two copies takes a third sync. That was true of two copies. Of three, a round can write two under one sync, since the third
still has the round before. So rot in one superblock and in the last batch is now noticed ([bug 21](../bugs/21-two-cases-of-recovery.md)). The same bare loop, 800 rounds of each kind in turn, at a load average of 108:

| Batch | Median ms: one copy / two | CPU µs a round |
|---|---|---|
| 4 KiB | 0.38 / 0.48 | 136 / 173 |
| 256 KiB | 0.55 / 0.66 | 211 / 255 |

`EveryCrashTest` now has 1.1 million and 411,000 states.
