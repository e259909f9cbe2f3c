# An owner that clients can't reach

## The problem

On 500 machines one node stayed in touch with its peers, while 158 of the 200 client machines got no handshake from it for over a minute. We never
found the cause; its network is the likeliest. No follower had a reason to elect, so it kept its 8 groups, and `prepare` failed with `NO_MAJORITY`.
`UnreachableOwnerScenarioTest` reproduced that with dropped packets, dropped replies and refused connections: 12 of its 18 cases failed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Followers forward the calls | A second path for puts, with its own credit and doubt |
| A follower that hears complaints starts an election | It can't know how many clients do reach the owner, and the map would hand the group back |
| Followers count complaints, and the owner decides | Reuses the clients' question to the followers, and the loans of [a slow node](slow-nodes.md). **Chosen** |

A client complains after a failed link or 1 s of silence, and counts after 1 s of complaints. The owner lends every group if such clients outnumber those
heard in the last 2 s. That alone would let one bad link move groups whenever the other readouts pause, which on hundreds of nodes is most of the time.
So they had to be over half as many as the open links that had put, and had called in the last 30 s. [A roll call](../bugs/two-clients-unseat-an-idle-node.md) has since replaced that rule.

The slowest put, in simulated ms, over 8 seeds each. The deadline is 5,000:

| Cut off | Silently | Replies lost | Refused |
|---|---|---|---|
| Every client | 3,506 | 3,419 | 1,789 |
| 8 of 10 readouts | 4,173 | 4,169 | 2,006 |

## What is left

It has run only in the simulator. The random faults of 300 seeds caused no such loan, so they show no false alarm, but don't test the handover either.
A minority that is cut off stays so, and a worker that only waits for events doesn't complain. While the cut lasts, each group comes back every
2 to 10 minutes and stalls again, for up to 2.4 s in 6 seeds.

That was before detours. Readouts that keep putting now wait only at the cut itself: `UnreachableOwnerScenarioTest.aLastingCutHoldsPutsUpOnlyOnce` has no later put over 0.5 s in 640 s.

## Calls that a peer passes on, as of 0.12.0

A client that can't reach a node asks one of its peers to pass calls on (`Detour`, `Forwarder`). The peer dials a link for that client alone, proves that it is a node, and names the client's role.
The welcome repeats that role under TLS. On both nodes the link counts as a client's, and the peer reads neither end while 1 MiB waits for the other.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Failure | What clients see | What the cluster does |
|---|---|---|
| A partial or one-way partition | Some calls wait for about a second | A working owner stays. One that hears no majority steps down. A node that is cut from the controller reports through its neighbours, and is replaced only if it has lost most of those too |
| A link between nodes stays open but delivers nothing, or loses large packets | Some calls wait for up to 5 s | It is dialled again after 3 s. An owner that still gets no entries to a majority steps down, and one that most peers can't get data to hands its groups over. Idle links carry a packet each second, for firewalls |
| A node is heard but can't be reached | As for one that is cut off | After 3 s it counts as down, and is replaced like a dead one |
| Host names swap addresses | `NO_MAJORITY` until old look-ups run out, in 30 s | A link that reached the wrong node is dialled again |
| Most clients can't reach a node that its peers can | Its share of calls waits for 2 to 4 s | Those clients tell its followers, and it hands all its groups over for some minutes |
| A few clients can't reach a node that its peers can | Their calls to it wait for 3 s, once | A node that shares a group with it passes their calls on. They go back to a direct link once that works and no answer is due |
| A client's path to a node loses large packets, in either direction | As in the two rows above | After a link has stalled, the next must first carry 10 KB each way, so such a path counts as cut |
