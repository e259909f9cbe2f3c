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

## The invariants and why they are enough, as of 0.12.0

**Assumption.** Of a group's voters, a minority at most have lost or rolled back their disks. A disk counts until its copy is rebuilt, and
so does one that was lost since the older copy was made. Each entry or vote that mattered was given within a majority, so an intact
member of that majority still has it. The other members are a replica's *witnesses*.

A start whose file doesn't pass clears the groups. A node that distrusts its disk does so too, and a replica that diverges clears its own.
A group that is laid out after a restart needs no wait either: the node asks the controller's owner how many there are, and a round confirms the answer.
Once a user has 256 markers, a start deletes those whose folders hold no data, and those of its own folder's earlier identities.

| | Rule | Checked in |
|---|---|---|
| 1 | Each packet carries its sender's *sequence*, a count of the entries and votes that it has synced. A peer that sees a node start below its sequence never hears it again. | the simulator's `DurableSequences` |
| 2 | Unless its marker vouches for it, a restarted replica neither votes, stands nor acknowledges until it has an answer, made since its restart, from a witness of every majority that it may have been in. | `RollbackGuard.checkTakesPart`, `Election` |
| 3 | It then votes in none of their terms, and for no log behind the best of theirs, its own included. That binds until its own log has got as far. One that needn't wait gives no new vote in the term that it restarts in. | `Election.won` |
| 4 | It gives up on a witness only on an operator's [declaration](../../docs/recovery.md#declare-a-node-lost), or if the witness says that it distrusts its disk. It asks one that it doesn't hear through the others. | `RestartWait.settle` |
| 5 | Giving up on one witness leaves the others' words in force. A witness that answers again binds again, until the replica holds an entry of the new era. | `Election.won` |
| 6 | A voter that gives up skips to a later *era* of terms, drawn at random, in the same generation. Logs remember their last 32 changes of era. | `Forks.termOfLaterEra` |
| 7 | A replica never drops an entry that it knows to be committed. If a change of era left one out, it has *diverged*: it keeps its data and takes no part. | `RaftLog.truncateAfter`, `RollbackGuard.checkTakesPart` |
| 8 | Salvage starts a new *generation*, in the high bits of terms and indexes. Heirs with the same map never start the same one, unless both are outside a group in a cluster of over 55 nodes. A replica that meets a later one gives up its log, so it never again votes, leads or acknowledges in its own, also after a restart. It keeps its events until a state accounts for them, or a dump has them. | `Election.won`, the simulator's `MajorityRule` |

Sequences only make the common case quick. Peers save them 150 ms late, so the argument doesn't rest on them.

**Who must answer (2).** The replica goes by the best log that it hears of, since its own may name too few members. Either of these covers every majority:

- Every other voter, in that log's newest and committed memberships. A voter that was given up is excused. Another node at its address
  can't speak for it. One that has discarded its replica is no witness of the newest. With an even number of voters the learners must answer too, since promoting one doesn't raise the majority.
- A majority of trusted voters without this replica, in an owner's term, that hold an entry made since the restart. A candidate with
  a forgotten vote lacks that entry, so it can't win.

**No entry is lost (3).** A new owner needs a vote from the majority that committed the entry. That voter either has the entry, or was
rolled back. Then it has heard an intact member of that majority, and refuses the candidate as if it still had the entry.

**A forgotten payload is no late copy.** Committed entries come bare. So what a restarted replica lacks, through its own log and the best of its witnesses',
counts as repair, and its group is short of a copy until that is fetched.

**No term has two owners (3, 6).** A forgotten vote's term is known to a witness, or else lies in an era that the replica has left.

**No stall without a name (4).** The best log belongs to a witness that can be elected, or the status names that witness. A
witness reports only what it could hand on: synced entries, and no uncommitted ones if one is unreadable. A
learner's log binds nobody, and no commit counts on a new voter in place of an old one before it holds its own promotion.
## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A node whose process restarts takes part at once. Its *marker* in `/dev/shm` shows that its file is the one that it last wrote.

After a reboot, or on a restored folder, nothing shows that. Each of its replicas then waits to [compare logs](../../server/rollback.md) with the
other voters. That is brief if all of them are up, or if the group serves without it. Otherwise the group refuses calls for as long as it takes, and a
second restart changes nothing. `evbuf status` and the alert `EvbufNodeAwaited` name the node:

| The status says | What to do |
|---|---|
| groups wait for node N | Start N on its own folder. If its data is gone for good, run the [`declare-lost`](../../docs/recovery.md#declare-a-node-lost) that the status gives. A node on an empty folder at N's address doesn't end the wait. |
| node N holds groups up | It takes two faults: another node has rebooted, and N, which has the newest log, can't be elected. Mend its disk or its links. Failing that, stop it and declare it lost. |

Always run a node as the same user. In a container, mount the host's `/dev/shm`, or every restart counts as a reboot. A node that can keep no marker says so in its log.
A running node's marker is never deleted. A stopped node's is only if a starting node can't see its folder, and 256 other such markers were in use later.
