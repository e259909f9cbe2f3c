# Changing members under load

A payload goes at once to a majority only. So whatever takes a disk out of that majority must first know where the payloads are. Four rules
got that wrong. The figures are from the simulator, with a put every 5 ms.

## A learner that lags was never promoted

A learner, a successor and the remaining voters all had to hold every payload through the commit index. Under steady load that index moves, and only
the quickest majority ever reaches it. With 5 ms of lag, no dead voter was replaced, no drain ended, and no group went back to its preferred owner.

| Option | Why not, or its cost |
|---|---|
| Catch up to a fixed index, then change | Later commits may rest on two of the four new voters |
| Append the change, and delay its commit | Raft's changes take effect as they are appended, and the owner may die then |
| Refuse puts until the learner has caught up | Clients see it, and must send again |
| **Hold the commit index until a majority of the new voters has reached it** | Puts wait once, for as long as each will wait after the change |

The wait begins only when that majority is *filled*: its members have nothing to fetch, and lag by less than a second. It ends when they no longer
are. If the quickest voters make the majority, nothing waits.

A handover needs no such wait, as a replica that lacks payloads may lead. It only asks for a filled successor.

That let handovers reach nodes that can't hold office. With a round trip of 400 ms or more, the voters timed out before the new owner's first heartbeat, and a try
held puts up for 1.7 s. An owner now times its heartbeats, and passes over a successor beyond 250 ms unless it must leave and has no other. The first attempt timed
entries instead, which also wait for disks, and are gathered for a spare.

## Five replicas shrank to three

A voter that can't return is removed before its replacement is promoted. With two such voters both went first, and two disks made a majority. Now one goes
only if that leaves the majority as it is, or the group has its full number of voters.

At first the full number was the only test. But the controller has too few voters while it grows from three to five. So a wiped node's new identity was promoted
beside its old one, and that machine's death then took two votes of four.

## A damaged disk was emptied too soon

The controller let a node empty its disk once a majority reported "complete". That flag had no index, and reports are up to 3 s old. A replica whose disk had stalled
was complete, through an entry before the one that mattered.

An index in the report would not do: the controller knows neither what the damaged disk acknowledged, nor whether the report was made after that. The
owner knows both. So the controller asks each group's owner, which fixes the end of its log at the first question, confirms its term with a round, and
answers once a majority without that node holds everything up to there.

## Late copies were timed by a clock that steps back

The queue of late copies used log time. A follower only estimates that, and drops its estimate when it becomes the owner. After an idle period and
a restart of the owner, the estimate was ahead by the whole period. The copies were then due that much later, and their age read 0. The queue now uses the node's own clock.

Reads had left their payloads to that queue, so they failed too. They now go first.

## A payload with no copy left

An event waited for 40 fetches in vain before it was offered. With one replica no fetch was ever made, so its queue stood still. Three more things
followed from the same case:

- The event kept the fragments of all others out of its claim's reply.
- The gateway gave it back untried, which put it at the front again without a back-off.
- The status said that its group had lost its majority.

Dropping the fragment, as salvage does, was rejected: the loss must reach whoever decides about the event.

Such a payload also kept every replica in repair, so no drain ended and no dead voter was replaced. With one replica that took one flipped bit.

| Option | Verdict |
|---|---|
| Give up after so many fetches in vain | A source that is congested or behind also sends nothing |
| Note for each payload which voters lack it | Memory for every payload of a repair |
| Mark the fragment as lost in the log | A new stored format, and final even if a copy turns up |
| **Acknowledge with a digest of the lacking keys** | Eight bytes. If all voters lack the same keys, a member that lacks only those is filled |

A silent voter may have the last copy, so the change waits until it returns, is replaced at its address, or is declared lost. Fetching never stops.

## The rules for followers and members, as of 0.12.0

- **A follower that lags** is served from memory, then from disk. It pins no space. If its entries are gone, the owner offers the index until the
  follower has room for it. The follower then follows the log at once, and keeps the payloads that it has.
- **Members** are promoted or removed only when a majority of the resulting voters hold every live payload durably. Commits wait while the
  slowest of that majority catches up. A payload that no answering voter has is lost. Once the log says so, it holds up no repair.
  But a damaged copy of it may yet read right, so its voter stays. One that has failed, shares a zone, or is in a swap stays as a learner.
- **A move** is a *swap*: Raft's joint consensus of the voters with the old member and with the new. The voters that stay are a quorum, so the loss of a zone
  that has both stops nothing. `MemberChange` pairs each learner with the leaver of its own zone.
- **A learner** gets a new owner's entries only once the first has committed. It never stands for election, so its log must not be the only one with the newest term.
## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Every group keeps its full count of copies throughout. Ctrl-C ends the waiting, not the drain. A
drain is refused if it would leave fewer zones than replicas. The command fails, and the drain stays
ordered, if the replicas then have nowhere to go for 15 s. In a full buffer they take the room that the farm frees. `--undo` gives that room back.

A drain lasts until it is undone, however long the node is stopped. A node that you start on an empty folder is a new one, and isn't drained.
At every step of a drain, an add or a repair, the loss of one zone counts as one failure.

While no copy of a fragment can be read, each node that has a damaged one stays in that group, since the error may pass. Its other groups move.
A member that is down stays too, as its copy may be good: start it before you give anything up. Its vote goes to another node, as does one of two votes in a zone, or one whose move was nearly done.
`node drain` then fails, and `evbuf status` and `cluster wait` name the first few events. A restart keeps the damaged copies, so `cluster wait` fails only while such a drain is ordered.
The drain stays ordered, however long that lasts and also if you restart the node.
It ends by itself once any copy reads right, or those events are gone. To give one up:

A node that is back on damaged or older data waits as long as such a drain before it rejoins empty, unless it had found its own copy unreadable.
With three replicas or more, you can instead stop the node and [declare it lost](../../docs/recovery.md#declare-a-node-lost), which gives up only its own copies.

## A swap waited for a slow voter

With one of its four voters dead, the three that had to hold every payload included the slowest. A swap now [asks that only of the voters after it](crawling-member.md).
