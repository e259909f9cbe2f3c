# Ownership, replica groups and leases

## The problem

Three things must be fenced: which group holds a key, which replica orders that group's log, and which worker holds an
event. Systems that let the first two drift apart have had long outages: CockroachDB's epoch leases let a leaseholder that was
cut off from its Raft leader keep a lease it couldn't use. Queues that don't fence the third accept a late acknowledgement from
an earlier holder, as NATS JetStream does.

## Options

| Replication | One slow disk | Failover needs | |
|---|---|---|---|
| Primary and all backups, with an outside configuration master | stalls the group until it is ejected | the master | no: the controller must be allowed to be down |
| Seal and move to new nodes | no effect | an event's fragments to follow it | no: an event would span two places |
| A Raft library (Ratis, SOFAJRaft, MicroRaft, Aeron Cluster) | no effect | a majority | no: none shares an fsync among groups as shipped; the first two run 44 to 96 threads for 12 to 24 groups |
| Our own Raft, whose leader is the owner | no effect | a majority | chosen; about 1,100 lines |

| Leases | Failover | Cost |
|---|---|---|
| In the owner's memory, as Kafka's share groups were | work in progress is handed out again | none |
| An entry for each claim, renewal and expiry | claims survive | one commit a batch, sharing the puts' fsync |

We log them. In `main`, with a node killed in a burst and some 500 live leases in the cluster, no worker lost a lease.

## What differs from the first design

- **The token is a counter, not the log index.** A claim entry covers a batch, so its index would be shared by many events, and
  by other groups. A worker that mixed up two events' tokens would have been accepted. The counter with the group's number
  is unique in the cluster.
- **Clients don't supply a run's record.** A readout could then forge one, and close a run that its role may not close.
  The owner takes it from its cached map, and says "busy" for the few milliseconds in which a client knows a run and it doesn't.
- **A receiver doesn't keep two states.** The plan was to fill a new state beside the old and switch. Instead it installs the
  index at once, with the payloads that it lacks marked, and fetches those by key. A follower that was away for three seconds
  then fetches three seconds of data, not ten minutes, and a new replica, a returning one and a damaged payload share one path.
  Dropping the old state is safe because the new one is committed on a majority that doesn't need this replica.

That last choice opened two deadlocks, both found on paper. A filling replica can't lead, yet its longer log could refuse
every other candidate: so it votes as of where its state was installed. And a new owner can't commit without the filling
replica, which can't fill until that owner has applied what the old one committed: so acknowledgements carry the commit index.

## The first version

`v0.1.0` is commit 6ce5f7b, the first to do the main job. Its first run of `steady`, on a busy machine: put wait 3.2 / 16.4 /
31.5 ms (p50 / p99 / max), 2.55 ms of server CPU an event, 3.25 bytes written a payload byte. On a quiet one and 8 s long, so with
more of the compiler in it: 3.8 / 21.8 / 54 ms and 3.9 ms.

## The rules of a group's events, as of 0.12.0

- A token is the group's claim counter, with the group's number in its low bits. The cluster's id sets the counter's start and masks the number.
- An owner ends a lease or an event's wait only once a later entry has committed, so one that is cut off ends none. It first takes the calls that wait for it (`Deadlines`).
- Quarantine needs evidence against the event: a worker that finished another of the group meanwhile (`ProvenWorkers`), or that nothing else fails (`SoleFailures`).
  The last try voids it if the farm seems broken (`FirstFailures`).
- A change to a run reaches each group through its owner's map. The client answers once every group has confirmed it from its log.
- Leave-outs stay in the map, so they need no room in a group. Its owner reads them there, and marks the events that have waited in vain (`LeftOutWait`).
  The log names a version of the map, and no later owner goes by an older one (`RequireMap`).
- A quiet group that holds events logs its time ever more seldom. An empty group never does.
- A group keeps the finished numbers of its own slot and of its guests apart (`Share`), since both count from 0.
- When the numbers of finished events [take too much room](../../docs/limits.md), the owner proposes spans in place of the oldest.
  A span holds no live event, and no wide gap (`FinishedStretch`).
- A worker watches more nodes while they have few other watchers. In a backlog, its claim names the age that it expects.
