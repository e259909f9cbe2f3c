# Where an overload waits

A burst may pass what the cluster can do for up to 2 s, so the lossless rate depends on how much it still does then.

## First answer: refuse, and let the client slow down

`main` at scale 4 had 242 elections for one kill. Every bound was by group, so with 48 groups and 80 readouts none took hold
before the disks' queues were seconds long. And every client asked about every group once a reply was 80 ms late. `21b3203`
bounded a node's uncommitted bytes at 16 MB, gave each client a window for each node, and made "late" follow the round trip.

That ended the elections, but throughput still fell by half or more past the peak. We blamed checkpoints of half-built events,
which were 23% of the loop. They were a symptom.

## The cause

A busy loop read up to 1 MB from each of 40 links in a turn, hashed all of it, admitted 16 MB and refused the rest, which came
again. Refusals hit readouts unevenly, so they drifted apart and events stopped completing.

We had dropped the plain cure, not reading the socket, because the client takes a silent link for a frozen node. But a client
ignores a reply to a call that it never made, so the node can show life with no change to the protocol.

## Second answer: wait in order

`Lobby` (`f1a4d2f`) holds the puts, pauses their links and admits the oldest event first. Single runs of `steady` at 6,000 or 7,000
events/s, on a machine so busy that it could do about 4,000:

| Design | Events finished a second, in the overload | Why |
|---|---|---|
| Refuse (`f136e43`) | 3,000, then 1,200, and 100 once many puts were refused | above |
| Lobby, 16 MB uncommitted | 1,200 to 3,000 | see below |
| Lobby, 5 MB uncommitted | 4,200, level to the end | |

The lobby alone was no cure. With 16 MB ahead of it a claim took 200 ms to commit, and its delete as long. The workers' slots
ran out, their events left memory, and the disk had to read as well. So the bound is also the workers' latency. At 7,000 events/s
on a quiet machine 10 MB kept up where 6 MB fell behind, in one run each, and it is now 8.

A fixed bound starves slow disks, whose 200 ms syncs need more in flight. So 40 MB/s may always enter, up to the old 16 MB.

## What went wrong on the way

- Puts left the lobby after 250 ms whatever their age. Light readouts then ran ahead after all. Now they leave early only if
  nothing at all has entered for that long.
- A sign of life each tick was 16,000 messages a second with 400 readouts.
- Once nothing was refused, the client's windows never shrank. Puts waited out their deadline in sockets: nearly every unsaved one
  ended as `UNKNOWN`. Since `e37c884` slow answers shrink the window too, and 3% do.
- When a shared disk stalled for a second, every owner stepped down, and nobody was fit to follow. An owner now makes way only
  for a voter whose disk is well, or after 3 s.

## Claims on a backlog

A farm that started on a backlog delayed puts by up to 1.75 s. We first meant to cap the claims' share of the loop, but on
two-core machines the loop was 36% busy and the network was what ran short. `Rations` therefore watches only the effect: a tick
whose *quickest* put took over twice the recent best. Judging by the slowest put would ration after every collector pause, and a
fixed limit would ration a cluster with slow disks for ever.

**Still open:** when an overload outlasts the deadline, each readout gives up different events, so few of the saved ones are complete.
