# Batching when event numbers are sparse

When event numbers step by more than the range width, consecutive events go to different groups, and the client's linger
gathers nothing: every fragment is a message, an entry and an answer. That costs the same however late the node is, so a
node that fell behind never caught up.

A longer linger would charge every put, and with 24 groups it would take 24 ms at 1,000 events/s to gather two fragments.
One message for several groups of a node would save system calls but no entries. We took Nagle's rule instead: while a
group has two requests unanswered, a batch under 32 KB waits and takes in those that follow. It costs nothing while the
owner keeps up, and batches grow as it falls behind.

Three nodes on tmpfs, numbers stepping by 2^32, 12 s, one run each on a busy machine:

| Events/s | | Puts not saved | Put p50 / p99, ms | Server CPU, ms an event |
|---|---|---|---|---|
| 1,200 | before | 0 | 24 / 103 | 3.1 |
| 1,200 | after | 0 | 36 / 142 | 2.9 |
| 3,000 | before | 20,812 | 349 / 5,009 | 2.3 |
| 3,000 | after | 0 | 58 / 660 | 1.6 |

At 3,000 events/s the workers fell behind either way, and the machine was busier during the run before. Sparse numbers
remain several times dearer than dense ones.

## Remembering finished events

A run remembers each finished event, so that a late retry can't bring it back. That was a bitmap page for each million
numbers, which takes 230 bytes for its first event, so a sparse run filled a 35 GB node's index after 2 million events.

A hash set takes about 20 bytes an event, pauses the loop when it grows, and can't be saved a piece at a time. Sealed sorted
batches take 8, but hashed event numbers would have to search them all. We took sorted lists of up to 256 that split, as a
B-tree's leaves do: each is an item that a checkpoint saves alone. Pages are still best for dense numbers, and are rationed to
one for 256 events, so a dense run stores exactly what it did before. `CheckpointTest` holds steps from 1 to hashed numbers under 15
bytes an event. The lists are a new kind of stored item, which 0.2.0 can't read.
