# One budget for a node's memory

**Problem.** Each use of buffers had its own bound, and their sum was 724M and 10M for each peer, where the manual allowed 512M ([bug 20](bugs/20-no-limit-on-memory.md)).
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
