# A restarted replica waits for its witnesses

## The problem

A node learnt that its disk was an older copy only from a peer that remembered a higher mark, and gave its peers one second.
With real processes of 0.4.0: node 2 was down, nodes 0 and 1 saved 12 fragments and were killed, node 0's disk was rolled back,
and node 1 started last. A scan succeeded with none of the 12, and node 2 crashed when node 1 returned. Marks are also saved
only every 150 ms, so a power cut could erase the evidence. The simulator had hidden both: it brought all nodes in touch for a
second before each rollback.

## The options

| Option | Cost | Verdict |
|---|---|---|
| Sync a peer's mark before counting its acknowledgement | One more sync in series on every put | Closes only the 150 ms |
| Wait for every voter, for ever | A power cut that kills one node needs an operator | Breaks `PROGRESS` |
| Let any live owner take a replica back | None | Unsafe: the replica may have helped to depose that owner, and forgotten it |
| Compare terms and logs with the voters, for up to 60 s | A round trip at a restart; 60 s if the group needs the replica and a voter is absent | Chosen |

Whatever a replica promised, it promised within a majority, so another member of that majority has the term or the entry. The
replica needn't know whether it was rolled back: it behaves as if it had promised the most that any of them has. An owner vouches
only with a majority that leaves the restarted replica out. With three replicas that is everyone, so restarting one node while
another is dead stops the group for a minute. That is the price, and no shorter rule that we found was safe.

## A witness that is later still

The two histories could reuse terms, and then even Raft's log matching fails. So giving up skips to a later era of terms, and each
replica remembers where its log changed era. A returning replica that has committed past such a place knows exactly that it has
diverged. Marks can't tell it: a rolled-back node that works for a while passes its old mark.

## What went wrong on the way

- An idle group's last commit was on no disk, since it travels in the next entry's header. A replica would have waited for a voter
  that had been removed, and missed a divergence of one entry. An owner now appends an empty entry after 200 ms of quiet.
- A replaced node freed its replica on the map's word alone, which would have destroyed the only copy of the first history. It
  now compares with a voter first.
- The first scenario with five nodes never forked: a neighbour outside the group had seen the mark, and the rolled-back node was
  cast out at once.
- The new timing made a rebuilt, full node run out of its last reserve. Copying 10-byte payloads forward had changed 4 KB index
  items, which the next checkpoint had no room for. The cleaner now sets that room aside.

## Giving up threw away what had been heard

The first version had one timer for the node, from its start. When it ran out, a replica dropped every bound, also those of witnesses that were up.
After a power cut of all in which one disk lost its last sync, a saved fragment was lost in about half of the seeds in three cases: one cut link,
five replicas with one dead, and a network that returned after 65 s.

| Option | Verdict |
|---|---|
| Keep the bounds for ever | A witness that dies with an uncommitted tail stops a healthy majority for good |
| Pass bounds on in summaries, as the first version did | Two replicas keep a dead witness's word alive between them. A spare that never restarted has none to pass on, and helps to outvote the witness |
| Bind every replica to what it hears, restarted or not | Any owner's death shortly after a restart could cost a minute |
| A silence for each witness, and questions relayed by the other voters | Chosen. One rule covers a voter that never answered and one that stopped. One cut link now costs 100 ms, where it cost 60 s |

Attacking the argument turned up four more cases, each now a unit test: a voter that has discarded its replica answered as a witness; a learner
promoted from an even number of voters was never asked; a witness whose tail was unreadable would have bound the others for ever; and so would a diverged one.

One wrong guess: a blank replica's wait began only when a candidate asked for its vote, after the others' minute, so the two waits added up. The simulator
found it at seed 153. It now begins when a restarted peer asks it.

Two more came from later seeds, about one in 600. Asking learners let one with the longest log bind the voters, though it could never be elected. And a replica
that was founded only after the controller's minute then waited its own. It first counted the time in which its node was in touch with other groups.
That left out a node that had just joined and held none, one seed in 5,000. It also proved little, since a group's few members may all have stale maps. It now
counts the time in which it heard the controller: a group that has data is in the maps of most of the controller's voters.
