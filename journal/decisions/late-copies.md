# Sending the last copy late

## The problem

On two-core machines the network's tunnel costs about 6.7 ms of CPU a megabyte. With three copies sent at once, the bare pipeline alone needs nearly
the whole machine in a burst. While the farm keeps up, an event is deleted within a second, so its third copy is written only to be freed.

## Options

| Option | Verdict |
|---|---|
| Three copies at once | The commit before, `c18f73a`. Simplest failover |
| Two voters and a witness | Changes elections, and a lost disk leaves one copy until the repair. Not built |
| Every replica gets the entry, and only a majority the payload | Elections stay as they are. **Chosen**, `c192ad9` |

The owner sends payloads to its *chosen* followers. A *spare* gets the entries without them, and fetches what still lives later. If a chosen follower
is late, the owner turns to a spare. There is no switch, since a replica that lacks payloads was already needed for repairs.

## Numbers

Single runs of `flat-60` cut to 20 two-core nodes, at 4,000 events/s:

| | 0.4.0, cold | Three copies, `c18f73a` | Late copies, `6db0b62` | Bare pipeline, three copies |
|---|---|---|---|---|
| Server CPU, ms an event | 3.33 | 2.41 | 2.40 | 0.79 |
| The whole machine, cores | 1.38 | 1.23 | 1.12 | 0.75 |
| Disk bytes a payload byte | | 3.22 | 2.21 | |
| Put p99, ms | not lossless | 209 | 224 | 117 |

By itself the change saves a third of the disk writes and 9% of the machine, all of it outside the process. We had expected the process to gain too, but
its cost goes by messages, and a spare gets as many as before. With a backlog the saving goes, as the third copy is then fetched: `halden-60` writes 2.85
bytes a byte. The gain there is that the fetch can wait until the burst is over.

The price is a longer failover, [0.2 to 0.4 s for a kill](../measurements/one-machine-speed.md) where it was 0.12.

## What else was tried

| Change | Result on 60 nodes |
|---|---|
| Ranges of 256 events in place of 128 | 0.79 cores either way. Kept at 128 |
| Spacing an owner's rounds (`6f3fd70`) | No difference between 1 and 12 ms. Removed in `10c0935` |

## Checking

The simulator checks after every step that each acknowledged payload is on a majority's disks, and catches the bugs planted against that rule.

## Choosing followers and fetching payloads, as of 0.12.0

`FollowerChoice` picks the followers that get payloads. It changes them in mid-range only if a spare could start over and still finish sooner.
A late follower is replaced, not joined: in a burst all are somewhat late, and a third copy would make them later.
All are chosen while a copy is being repaired, or the members are to change. But a voter that needs relief, is overfull or is taken out stays a spare while better ones make a majority.

`PayloadRepair` fetches payloads by key. The same fetch makes a late copy, fills a new replica and mends damage.
A node that needs relief fetches and is asked only for what callers wait for, what is damaged, and what has waited for 45 s. A learner is filled regardless, and other repairs get its room to spare.
An owner first fetches what reads and claims wait for, and starts a lease only with the payloads at hand.
Each fetch has a payload for every read that waits, and the rest for those that lack least. So a wide scan holds up no other read.
An owner with no room to store payloads serves them from memory.
## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A late copy is due after 3 s, or after 30 s while the farm drains a backlog. It is due at once if its event is kept, or a replica is silent.
It then waits until both ends have room to spare, and neither is starved or slow. If a copy is lost, the members are to change, or so many have been down for a second that only one copy may be left, it waits only for room on a starved or slow node.
All waiting ends after 45 s, so a copy comes within 60 s if its nodes can carry it at all. A damaged copy, a new replica's, and one that a claim or a read needs, never wait.
An [overfull](../../docs/terms.md) node makes its copies only once it has room.
