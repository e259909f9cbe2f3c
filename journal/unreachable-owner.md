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
So they must also be over half as many as the open links that have put, and have called in the last 30 s.

The slowest put, in simulated ms, over 8 seeds each. The deadline is 5,000:

| Cut off | Silently | Replies lost | Refused |
|---|---|---|---|
| Every client | 3,506 | 3,419 | 1,789 |
| 8 of 10 readouts | 4,173 | 4,169 | 2,006 |

## What is left

It has run only in the simulator. The random faults of 300 seeds caused no such loan, so they show no false alarm, but don't test the handover either.
A minority that is cut off stays so, and a worker that only waits for events doesn't complain. While the cut lasts, each group comes back every
2 to 10 minutes and stalls again, for up to 2.4 s in 6 seeds.

## Calls that a peer passes on, as of 0.12.0

A client that can't reach a node asks one of its peers to pass calls on (`Detour`, `Forwarder`). The peer dials a link for that client alone, proves that it is a node, and names the client's role.
The welcome repeats that role under TLS. On both nodes the link counts as a client's, and the peer reads neither end while 1 MiB waits for the other.
