# Keeping the index within the heap

**The problem.** Only new events were held to the index's limit. Six nodes of 256M in three zones were 80% full of 100-byte fragments, and one
was killed. The other node of its zone took its 24 replicas and ended with `OutOfMemoryError` within 16 s. It was harder to show than expected: nodes of 512M, 1G
and 2G survived four such runs, one after a long pause, because their disks or the limit for deleted events left slack.

Reading found more ways to fill the heap.

| Way | Size | Now |
|---|---|---|
| A state that doesn't fit, or several at once | Unbounded | Offered first. Both sides set heap aside |
| A state passes whole through the sender's and the receiver's heap | Twice the largest group | Room for one copy is always kept |
| A returning follower applies puts that were admitted without it | Unbounded | It refuses committed puts at its limit, and gets a state later |
| Retired runs | About 400 bytes in each replica, so 380 MB at 40,000 | Under 45 bytes, and counted |
| Runs that nobody closes | 1.2 KB in each replica | At most 2,048, and counted |
| Entries kept for a member that is away | 2.7 MB a group | 22 MB for a node's usual groups |
| Payloads that a full owner caches | 16 MB a group, and 100 bytes for each | 32 MB a node |
| Old copies of events while a checkpoint loads | Twice a group | Dropped as they are replaced |

Finished numbers in no order were counted already, and end in `FULL`.

## Choices

**The receiver decides, not the controller.** A report is a second old, and a zone's last node is the only place anyway. A state that must wait counts as
used, like [payloads that have yet to be fetched](full-buffer.md), so the repair gets freed room before new events do. In the run above the node stopped at 40 of its 49
replicas. It had them all once the farm had deleted 60% of the events.

**Room for a copy, not streaming.** Sending a state from the checkpoint on disk would need no copy at the sender. But it pins segments on a full disk,
and the receiver must keep its old state until the new one is whole. The copy costs a node of 24 even groups 4% of its index, and one whose events are all in one
group half.

**Retired runs are packed, not dropped.** Ledgers and late puts need their counts and bounds. Each is stored as its difference from the first of its bucket.
Buckets are chosen by a hash, so that any numbering of runs packs alike. On three nodes of 128M, `RunChurn` failed at 26,000 runs with 0.5.0, whose node had 295 MB of
live heap and a full disk. It now reaches 45,000 with 42 MB. Those nodes were then 34 to 63% full with no event, so the smallest still pay for their history.

## A replica that returns full

Its disk held payloads that had long been deleted, but only a checkpoint of the new state could free them, and that didn't fit. It now reads the state, gives up the
payloads that it shows to be deleted, and takes the next offer. Giving up live payloads was rejected: it may hold one of only two copies.

A put that was admitted while it was away could block the group, since the deletes came after it in the log. Taking the put without its payload would commit it on one
disk. Instead fetches stop a segment earlier, and one blocked group at a time gets the last segment. Were it shared, every group might take a part and none get through.
The owner keeps what is uncommitted within the absent voter's last credit, or within that segment.

## Deleted events and the busy signal

The fill was held events over the room that deleted ones left. With a farm that kept up, that was 0 until the room was gone, and then 100%, so the signal gave no warning.
Deleted events beyond their limit now count as used. Three nodes of 128M took far-apart numbers at up to 40,000 events/s for 60 s, from a trigger that obeyed:

| | Saved | `FULL` for space | `FULL` for overload |
|---|--:|--:|--:|
| 0.5.0 | 1,080,526 | 4,472 | 3,352 |
| Now, three runs | 908,006; 1,065,550; 1,067,550 | 0 | 13,544; 0; 0 |

The nodes and the load shared six cores with a soak, and in the first of the three also with a build. The client tells the two refusals apart only by the fill,
so that run doesn't rule out puts that waited for garbage to be collected.

## Resident memory in a soak

Node 0 of five, which never restarts, with native memory tracking, in MiB:

| Soak | Minute | Resident | Heap committed | Direct buffers | Code |
|---|--:|--:|--:|--:|--:|
| `--soak` on 128M | 8 | 236 | 66 | 50 | 22 |
| | 20 | 244 | 66 | 50 | 23 |
| `--soak --overload` on 512M, with `CHURN` and `FILL` | 3 | 402 | 115 | 172 | 20 |
| | 16 | 472 | 161 | 176 | 23 |

Only the heap grows, and nothing leaks: 15 MB of it were live at the end of the second. The rest is garbage in old regions. G1 starts marking when the heap is nearly full,
and at the end of marking grows it until 40% is free, before it has collected that garbage. So each cycle, about three minutes apart, adds a third: 130, 169, 217 MiB with
40 MiB in use afterwards. That ends at `-Xmx`, the ceiling that the manual gives. We first blamed G1's goal for throughput, but `GCTimeRatio=1` changed nothing.

`MinHeapFreeRatio` is the setting that drives it. It was left alone, because a node with a large index would then mark more often, and that cost is unmeasured.
[A later soak](../measurements/audit.md#memory-levels-off) found both causes at work, and changed both settings.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Limit | What follows |
|---|---|
| Deleted events take memory for their [retry window](../../docs/promises.md#the-retry-window) | Beyond their share, those that can't be forgotten yet fill a node as held ones do, and the busy signal rises. A node of 2G has room for at most 400,000 of 40 fragments. |
| A group keeps 256 KiB of final blocks' ledgers | That is some hundreds of blocks, or more. An older one's gets `TOO_LATE`. Blocks that are not yet final all stay. A list of events is left out if a group's share of it has over 1,024 spans, but its count is exact. |
| A closed run takes about 700 bytes of each node's index and under 1 KB of its file for good, and up to twice that if it had events | Once they take half of the index or a third of the file, `run open` is refused as `INVALID`. That is after about 200,000 runs without events with a heap of 512M, a million with 2G, and over 45,000 with a file of 128M. Give the nodes a larger heap, or replace them with larger ones. |
| The map, which lists all runs, holds 3.75M | A run takes a byte or two of it, and an order that leaves subdetectors out about 10, or up to 1 KB if they are many and scattered. From 3.25M on, a run gets only 64 bytes of leave-outs. At the limit, `run open` is refused until the cluster is [formed anew](../../docs/operations.md#form-it-anew). |

- The heap is at least 512M, or 352M on the smallest nodes. The buffers can reach 788M, plus 10M for each peer. That is the
  [sum of their bounds](../../server/README.md#memory), and no single limit enforces it.
- A node with four cores to itself takes about 300M more, and one with six or more about 900M, mostly to keep more of its log in memory.
- Memory levels off. At 800 events/s, a node of 2G [stayed under 890M](../measurements/audit.md#memory-levels-off) for 110 minutes.
- The index takes disk too: 500 bytes for each event, and 40 for each subdetector of its run, whether or not that fragment has come.
  So a node of 128M holds about 68,000 events of 4 x 100 bytes, and one of 256M 1,200 half-built ones of 4,096 subdetectors.
- That heap suits fragments of about 2 KB. For smaller ones it may grow to 2G, but not past a quarter of the capacity or of the node's share of memory.
  If the index still fills before the disk, puts get `FULL` early: raise the heap with, say, `EVBUF_JAVA_OPTS=-Xmx4g`.
