# Telling one cluster from the next

**The problem.** Test stands are emptied and formed again at the same addresses, often with the same run numbers. Doing that under
running programs showed three faults. An old token deleted another worker's event, because every group counted claims from 1. A running
gateway routed by the old map, and read saved fragments as missing. The web page called every node down.

## Calls

| Option | Cost | Why not |
|---|---|---|
| The id in the handshake | Nothing per call | A client dials before it has a map, and a node accepts links before it has joined |
| The id in calls and responses | 16 bytes a round trip | A refusal already says all that the client needs |
| **The id in each call** | 8 bytes a frame | Chosen |

One node in another cluster must not stop a client: machines get reused. So such a node counts as down, and calls end in
`WRONG_CLUSTER` only while most seeds are in another cluster and no node of the client's own answers.

## Tokens

They must stay positive, rise for an event, and follow the tokens that 0.4.0 issued. The chances below are arithmetic, not measured.

| Option | An old token matches | Price |
|---|---|---|
| A random 32-bit start of the count | 2^-32 | Generations move up 4 bits, so tokens pass 2^53 after two salvages |
| A 16-bit tag in place of the group | 2^-16 | Tokens of different groups collide |
| **The group XOR a 16-bit tag, and a 24-bit start** | 2^-40 | Up to 0.4% of a generation's count |

The id reaches a group in a log entry before its first claim, so old logs replay to the tokens that they gave. A foreign token still gets
`STALE_TOKEN`, which workers already handle rightly, with a message that names the cluster.

## Programs that outlive a cluster

A Java client and a gateway's connection hold run numbers and tokens of one cluster, so they stay with it and are refused. The gateway and
the page hold none, so they move on. The archiver stops, or two different runs of one number would share a folder.

## What went wrong

The simulator's new case failed on 0.4.0 at once, and that was taken as proof. It then failed in the same seeds with the fix. The case
itself was wrong twice: the order to form went over a broken link, and the check of one owner a term remembered the first cluster. Once
mended, it failed on 0.4.0 for the right reason, a former client's read that was answered.

A program whose gateway connection was made again at first counted as new. The libraries now [name their cluster](../bugs/old-writer-reaches-a-new-cluster.md) at each dial.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Stop the nodes, empty their folders, start them and run `cluster init`. The new cluster has a new id.

| Still running | What it does |
|---|---|
| A Java client, a command, a gateway's open connection | Gets `WRONG_CLUSTER` |
| A gateway | Serves new connections from the new cluster |
| The status page | Shows the new cluster, and says so for ten minutes |
| An archiver | Writes what it holds, and exits with 1. Give it a new folder if run numbers repeat |

A running program notices the new cluster once most of its seeds are in it. Until then, it counts those nodes as down.
It makes no call, except on a claim that it holds, unless it has asked its seeds within the last 3 s, or 20 ms for each node in a cluster of over 150. So the first call after a pause takes one more round trip, and a second if most seeds are silent. Seeds that stay silent, or are drained or lost, cost only 250 ms.
If the new cluster has other credentials, calls get `DENIED` instead.
A new program or an empty node follows the cluster that most of its answering seeds are in, and waits while they are evenly split.
So a machine that missed all this, and starts with its old folder, only counts as down. Empty its folder too.

A node that refuses a client's credentials or version only counts as down. The client ends in `DENIED` once most of its seeds refuse it, and either they are in another cluster or no other node answers.
For that a refusal names the node's cluster, to anyone and without proof. So whoever holds the addresses of most seeds can stop a client, until its own nodes answer there again or it is restarted with other seeds.
