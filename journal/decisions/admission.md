# One admission, with credit

A burst may pass what the cluster can do, so what matters is how much it still does then.

## Two earlier answers

**Refuse, and let the client slow down.** A busy loop read and hashed everything, refused most, and got it again. Throughput fell from
4,000 events/s to 1,200 and then 100.

**Wait in a lobby, and stop reading the socket** (0.3.0). That held the rate in a burst, but needed fake replies so that a paused link didn't look
frozen, and two client windows that guessed at what the node knew. In a lasting overload each readout gave up different events at its own deadline.
The buffer filled with halves, and nothing was finished at all.

## The choice

The node says how much a link may send, so the backlog waits in the clients. The owner sheds whole events when it is asked about a late batch,
before their payloads are sent. [The architecture](../../docs/architecture.md#overload) has the rules.

`workloads/overload.json` with 512 MB a unit of scale, three nodes pinned by `taskset` to two cores of an otherwise idle 32-core virtual machine.
One run each. The new build was lossless at a steady 5,000 events/s for 20 s, though its waits grew at the end; we did not bisect further.

| Build | Offered for 30 s, events/s | Finished a second | Saved fragments in complete events | Last refused put, after the end |
|---|---|---|---|---|
| Lobby (`ad69a00`) | 9,960 | 539, and none from the tenth second on | not recorded | not recorded; nothing was finished in the next 8 s |
| Credit and shedding (`c1a25e6`) | 6,480 | 4,998 | 100% | 0 s |
| The same | 9,960 | 5,683 | 100% | 0.2 s |

The last column goes by when a put was due; its answer comes 3 s later. Other work landed between the two builds, and credit and shedding were
never run apart, so the table gives neither one's own gain.

## Sizing the window and the credit

Single runs at about twice the capacity. The first four shared their machine with much other work, so only the failures mean anything.

| Window of a node that is behind | Credit | Finished a second | Complete | What we saw |
|---|---|---|---|---|
| 6 MB, but 40 MB/s may always enter | 16 MB | 1,616 | 88% | At that speed the floor would keep the window at 16 MB |
| By the slowest sync, so 16 MB | about 40 MB | 1,198 | 95% | Claims waited behind puts, and the buffer filled. A sync's time includes waiting for a processor, so the quickest now counts |
| 1 MB | 2 MB | 1,658 | 90% | Bound by latency, and still so after the overload |
| 3 MB | 6 MB | 1,390 | 73% | The queue was nearly empty, so it could not put late readouts first |
| 2 MB | 300 ms of work | 2,505 | 100% | A noisy host, and a second cluster on the disk; workers fell behind, and refusals went on for 6 s |
| 4 MB | 300 ms | 2,188 | 100% | Likewise, for 5 s |
| 4 MB | 150 ms | 4,361 | 100% | A quiet host, with a second cluster |
| 8 MB | 300 ms | 4,842 | 100% | Likewise |

So the window is 6 MB and the credit 200 ms, at least 12 MB. We first thought that a small credit would keep readouts together. It is the node's
queue that does, and only if it has something to choose from.

## Still open

When the workers fall behind during an overload, the buffer fills, and refusals last until they have made room. Two more runs on the noisy host,
nearer the capacity, ended so: 85 and 99% complete, with refusals for 3.8 and 2.5 s.

## The rules, as of 0.12.0

`Admission` decides when each put enters the log. `ByteLimits` has the sizes.

- Redirects and retries of saved fragments need no room, and pass at once.
- The node and each group have a window of uncommitted bytes. A stuck group soon stops counting against the node's, so it holds up no other.
- A link's credit follows how much it has lately sent, and how long that had waited. So all readouts move through the events together.
- A link is paused if it is beyond its credit while many puts wait. It is also paused by [the bounds on clients](../../server/README.md#what-one-client-can-cost-a-node).
- `OverloadDetector` compares the puts' wait with their deadline. At a fifth of it the node is *busy*, and a put that is much younger than the rest begins no event.
- If the wait stays longer still, the node is *overloaded*. A client asks about a
  [late batch](../../docs/client.md#puts) before it sends the payload, and an overloaded node sheds those events then.
- A busy or full node narrows its `PutWindow` while workers are short of their share, ready events wait, and claims take longer than handlers. Otherwise it widens it.
- `RefusedEvents` remembers what was shed or found no room, so that all of an event's readouts get the same answer.
- A payload that has already arrived is refused only near its deadline, so that its readout is left in no doubt.
- As the disk falls behind, the scrub and late copies stop first. Compaction and puts stop next, and other owners' entries last.

`WorkerQueue` holds claims and range reads. A call that has waited too long is told to ask again, which it may do at another node.
A node without room wakes no watchers, since turning them away would cost more than the puts do.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

1. A node limits the bytes that may be uncommitted. Further puts wait, the oldest first.
2. Each answer gives the readout *credit*: how much it may send ahead, as fast as its link takes it. So most of a backlog waits in the clients.
3. If puts use up too much of their deadline, the node raises the [busy signal](../../docs/running-a-fill.md#the-busy-signal).
   It then begins no event for a readout that is ahead of the others, since a begun event must be finished.
   If workers lag because their claims commit behind the puts, it also lets fewer bytes be uncommitted. It does not for a farm that is slow or away.
4. If the trigger goes on regardless, the node *sheds* events that have not begun. Every readout gets `FULL` for those same events.
5. While it sheds, the queues in the clients shrink from 3 s to 0.5 s. So service is normal soon after the overload ends.

Refusing fragments at random would leave no event complete. Shedding whole events lets the rest finish.
A full buffer does the same: an event that found no room is refused to its other readouts for 5 s, or until the first one sends again.
