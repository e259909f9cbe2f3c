# One budget for a node's memory

**Problem.** Each use of buffers had its own bound, and their sum was 724M and 10M for each peer, where the manual allowed 512M ([bug 20](../bugs/20-no-limit-on-memory.md)).
Peers' unfinished frames had no bound at all.

## Buffers

| Design | |
|---|---|
| Charge peers to the clients' bound | Tried earlier. Slow peers cost readouts their links, and could pass the bound alone |
| One counter, with a level for each use, as in the gateway | Not built. Whoever comes first takes all below its level, so frozen workers would leave no room for waiting puts. And each level is a constant |
| The log's ring and the cache give way | Not built. The ring's memory is freed only by the collector, or by a call that makes a stale view a crash. It is also the disk's queue, so it is needed most when memory is short |
| **A reserve for each use, and a shared half with dynamic thresholds** | Built, as `MemoryBudget` |

Half of 192M is reserved: 16M, the largest frame, for each of six uses. Of the other half a use may take as much as it leaves free, as a port does in a switch with a shared buffer.
So one busy use gets 64M, as waiting puts and unread replies did before, and two get 48M each. Commits need only peers' frames, packets and the ring, and no client can take the reserves of those.
The gateway's budget shares no code with it, since that one has a single counter.

- A large frame waits for room, now also a peer's. One always goes on, so a wait ends with another frame, or with the link that has held its room for 2 s.
- Small frames and finished replies can't wait. Once they overdraw the budget, the client that holds most is cut off. Clients always keep their two reserves.
- A peer's link is never cut for memory. One that is idle always takes a message, or frozen peers could stop every commit. So the budget can be passed by one message for each peer.
- The ring and the cache are fixed at the start, beside it.

That replaced nine limits: three of `Bounds`, five of `ByteLimits` and the reader's. `BufferMemoryTest` took about 610M, and now peaks at 468M.

A node that gives up its identity lives on in its process. It had never released its waiting puts, which went unnoticed while their count died with it.

The ceiling on direct memory is now twice the buffers and the heap, so that only a leak meets it. `evbuf server` lays nodes out by their buffers and 256M a process, where it allowed each node 1G.

## The resident heap

All figures below are from four cores of a 32-core host whose load was 35 to 75, with files on its virtual disk. No quiet machine was to be had. The nodes had the flags of a 35G node on two cores.

The buffers were not what made a full-size node large. With 360,000 events of 40 fragments, about 520M are live in the heap, and the buffers took 334M.
But G1 marks when its heap is nearly full, and then makes it twice what is in use, garbage included. One node went from 1,104M to 1,834M in one step.

| Option | |
|---|---|
| A lower `-Xmx` | Not built. Small fragments need the 2G, and a node that has used it could not start again |
| Other free ratios, or a fixed threshold | Not tried. G1 can't tell garbage from the index when it sizes the heap, so each setting seems either to grow at every cycle or to mark all the time |
| **Mark once the old generation has grown by a fifth** | Built, as `HeapPacer`. It looks every 10 s, which bounds its cost on a quick node |

| Three nodes, one run each | Peak resident, MiB | After a restart |
|---|---|---|
| Before. 400 readouts overloaded the fill, and 2,000 workers then drained it | 1,531 to 1,687, and rising | |
| With the pacer. 40 readouts, and 100 workers of 20 slots that held the index full | 1,288 to 1,298 | 1,277 to 1,416 |
| And with the first heap at its ceiling | 1,264 to 1,295 | 1,151 to 1,258 |

The first row had another load, so the pacer's own gain is rough. The later ones are `tools/full-node` with fewer clients and 1 KB fragments, since four cores could not carry it whole.
They held the index for 130 s, so it never turned over. In the last, the cold nodes refused 384 puts in the fill's sixth second.

## A restart

One node of 24 groups with that index, on two cores, from the launcher's start until it serves:

| | s | Resident, MiB |
|---|---|---|
| Before, with no log to replay | 5.3; 6.1 | 1,074; 1,109 |
| Eight threads load the groups, in turn with the above | 5.3; 5.4 | 1,089; 1,108 |
| The same, with some log | 5.0; 6.0; 6.3; 6.7; 6.9 | 1,060 to 1,100 |
| And the first heap at its ceiling | 5.0; 6.7 | 956; 978 |
| And each chunk read once, into the ring that is still unused | 4.0; 5.7; 6.0; 6.9 | 952 to 967 |

**No change shows a gain in time through this noise, and the 5 s are missed in most runs.** A start takes 7 to 11 s of processor time, and the same collections took from 0.6 to 1.7 s.
The threads and the single read stay, because loaders spent half their time in reads. What is left is about 1.5 s for two JVMs to start, 0.5 s to count the payloads of each segment on one thread, and the collector's copy of the whole index.
In a cluster under load, whose nodes shared their cores, restarts took 7.2 to 9.7 s before the last two changes, and 4.9 to 7.2 s after them. [On a quiet machine](../measurements/depth.md#a-restart) they take under 4 s.
