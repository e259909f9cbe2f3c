# Bugs that the simulator found

A seed names a history only for the code that it ran on, so each seed below replays on the parent of
the commit that fixed it, if at all: several were found before the simulator's own first commits.
The last lost data, on an operator's mistaken order. The others cost availability, most of them for good.

| Symptom | Seed | Cause | Fix |
|---|---|---|---|
| A claim outlived its deadline by up to a second | 27 | Only a node's silence freed a call whose request was out | The deadline frees it too |
| A group had no owner with two of its three first replicas well | 407, 522, 2553, 28386 | A wiped node's new identity was promoted before the old one was removed. Of four voters two were the same machine, and it failed again | A replaced identity is removed first |
| Runs never closed: one node's reports never reached the controller | 428 | A discarded replica of the controller's group isn't ticked, so it named its last leader for ever | A blank replica names no leader, which also unblocks salvage there |
| A new group had no owner with two intact voters of three | 26 | A founder that had missed the founding map was blank, and blank replicas never voted | One that has never held the state votes with its empty log |
| No run could ever be opened | 653 | A node was drained while the cluster was forming | That drain is refused |
| A worker never found events again | 2152, 11 | Only offers told it of newer maps, and every node in its map was gone | With no usable node it asks the seeds |
| A full node could never start again | 760 | Each restart opened three new segments and left two pinned by a few bytes | The writers resume in the segments they had |
| A voter stayed unfilled, so nothing committed and nothing was deleted | 2129 | Its garbage lay in segments under the 30% that makes copying worthwhile | A node that can't follow takes segments from 5% |
| A node stayed full at 42% live data, or ran out of segments | 3187, 11809, 20389 | Copying forward waited for room for a checkpoint of everything, which a checkpoint had just spent and only copying could win back | It needs room for the next checkpoint only, and starts only passes that fit and gain. The reserve grew by a segment |
| A node with 124 bytes of payload was full | 21410 | Its group took entries but couldn't commit, while other groups wrapped the log. Each entry pinned a segment | Unapplied entries are copied forward |
| A client with a 300 ms deadline never found the controller | 11049 | It doubted its map after 600 ms of searching, and each search ended with its call | It doubts the map by half its deadline |
| An owner never committed again, with a whole follower that had every entry | 11522 | The follower took entries while filling, and restarted. It vouches only for entries that it has checked since, and the owner had none to send | The owner nudges until all that it sent counts |
| Salvage on a node outside a healthy group emptied the group | a scenario | That node isn't in touch with the group's voters, and took their silence for death | It asks them for a second, and refuses if any answers |
| A node refused puts while it said that it was 98.8% full | 22886 | It goes on refusing until 98.5%, and reported the true level | It reports 100% while it refuses |
| **A read missed an acknowledged fragment** | 95690 | The power failed everywhere 50 ms after a put. Of its two copies one rotted, in that disk's last batch, which was then cut off as torn. The other node hadn't yet saved the mark that would have shown the loss | A node that falls quiet writes one more batch, which proves the last was synced. The window goes from 150 ms to a few; closing it would take two syncs a put |

The last two were the only failures among the first run of 100,000 seeds, at `e3580ba`, after 24,000 others had passed. The next
run found that a put's deadline began when the client's thread took it, so that a pause during the linger lengthened it (71422 and
four more). It now begins at the call. It also found (28515) that a node added by a membership entry that never committed kept its
replica for good, as no map was ever newer than its log. Discarding on an older map would be unsafe, so it now asks the owner.

## Wrong guesses

- Removing the replaced identity first took four tries. The first versions waited until it had been
  silent for a second, or until the voters were as many as the target, and a seed got through each gap.
  Removing every dead voter first was rejected: a voter that is only slow may be the one that survives.
- Copying segments with 5% garbage made things worse at first (seeds 10386 and 20389): in 32 KiB
  segments a pass cost more in padding than it gained. Hence the rule that a pass must gain.

## Two that came late

- **Seed 800 at `789ddfc`: a group never committed again.** The node with the longest log couldn't read an entry that only it had, and
  stepped down for 900 ms. That was long enough for others to elect until followers learnt to wait up to 900 ms too, and its own
  gaps taught them to. It now waits 2.4 s more.
- **Seeds 94950 at `b308369` and 135682 at `ef128c7`: two votes in a term.** A node voted just before the power failed everywhere, came
  back damaged, and was then given an older, intact disk. Nobody had heard the vote, and a damaged node told nobody its mark. We first
  left it as part of the stated limit, as the only cure we saw was to ban the identity, and with it a disk whose read errors were
  passing. But batch headers outlive most damage. A damaged node now reports the highest mark among them, which its own disk can meet
  again and an older copy can't.

## Late copies

The check of the majority rule recovers disks, since a replica's own status is what might be wrong. Rechecking every payload after
each checkpoint took 62% of a run's time, so it now rechecks only copies that have moved or gone. In 8,000 seeds it found no breach.
Seeds, scenarios and reading found these:

- **Seed 943: a group lost its majority with one node.** A voter was promoted and wiped before the controller heard of it, so the map
  dropped it, and the owner didn't see it as replaced. Its heir became a fourth voter. A silent voter that the map lacks now goes first.
- **A spare asked the silent follower.** It was told to fetch because that follower had fallen silent, and waited 1 s for it.
- **A repair ended in memory.** A replica was reported whole before the checkpoint that held its rebuilt copy.
- **Salvage took a group that was only electing for lost,** as it didn't count a voter that lacks payloads.

Planting "remove a member that holds one of two copies" in `payloadsAreSafeOn` alone broke no seed: a promoted learner has every payload,
and makes up for the member that leaves. The planted bug now takes every follower's payloads for complete.

## Where the check or the fault model was wrong

| It demanded or did | Why that was wrong | What it does now |
|---|---|---|
| A retry of a saved fragment never gets `FULL` | `FULL` speaks for one call. A batch without credit, or a deposed owner, may give it | A scenario shows that a retry alone at a full owner is `SAVED` |
| No action on a claim gets `FULL` | An owner whose disk has stalled has nowhere to write | It counts as a refusal, which must have had no effect. The event must still finish |
| No `FINISHED` inside the retry window | The cap on memory may shorten the window, and a retired run keeps only the span of its events | Allowed once the group has more deleted events than it is sure to keep, or of a key that then must never appear |
| A marked event lists a missing subdetector | It may have been taken out of the expected set since | It must list a missing or a left-out one |
| Rolled a disk back at any moment (seed 471: two votes in one term) | The only witness had crashed 30 ms after hearing the vote, and marks are saved every 150 ms | All nodes are in touch for a second first. This is a real limit of the server |
| Wiped a second disk once an owner reported full copies | An owner counts a silent voter for a second, and a paused one for ever | Every voter of the newest term's owner must itself report a whole replica |
| A rolled-back node never votes again in a term in which it stood (seed 1129 at `833cf2e`) | No peer had heard it stand, and only the process that died could have counted that vote | Its own vote binds once it has led in that term. A vote for another always binds |

## Restarts and full disks

- **Seed 7202946 at `faf5d91`: two power cuts lost an acknowledged write.** A start writes the newer superblock again, and the batches
  beyond its position, in case a failed sync left them in the page cache. One cut tore the superblock. By the older one the last
  acknowledged batch was in doubt, so the next start wrote it again, and a second cut tore that. A start that finds a torn superblock now
  writes no batch, and records the log's end as synced.
- **Two votes in a term, with five replicas (by reading).** A rolled-back replica was taken back by an owner and a majority, while a
  paused candidate held its forgotten vote and needed only one more. That majority must now have an entry made since the restart, which
  the candidate lacks. Sitting out the next term was rejected: pre-votes let a candidate climb any number of terms unseen.
- **Two full survivors, each with a different fragment of the same events (a scenario).** An owner without room handed its group over,
  which helps only if some replica has the event whole. It now serves fetched payloads from memory. The first scenario passed without
  that, as deletes of the few whole events freed enough.
- **A repair during a restart hurried no spare (a scenario).** It was over before any owner heard of it. A replica now remembers it.
- **A damaged newer superblock with a damaged tail** makes a disk look one round older. A scenario showed that peers treat it as a rollback.

Two long waits in the audit were the order of repair and new events at work. Service took 33 to 47 s to return beside a paused node, which
we first blamed on the restart wait. In fact the buffer was 98% full, a quarter of its disks had gone, and a farm behind lagging links
freed 40 events a second for 880 MB of lost copies. `DESTROY_WHEN_FULL` likewise waits for its one filter to free a fifth of the buffer.

## Fresh seeds before 0.6.0

A run from seed 1 at `abb918c` was ended after its first failure. Seeds 1,000,001 to 1,050,000 then ran on eight successive commits, and four
failed. The last 24,000, from `2cb1c21` to `2f3073a`, had all five fixes and passed. Each failure had a cause of its own.

| Seed | At | Symptom | Cause | Fix | Test |
|---|---|---|---|---|---|
| 19156 | `abb918c` | A scan got `DAMAGED` with every copy intact | The owner fetched what reads had missed from one queue. An earlier scan had put 41 payloads there, and given up | Each fetch has a payload for every read that waits | `SpareOwnerScenarioTest` |
| 1005559 | `88a2eb8` | **An intact disk counted as damaged.** With another wiped, the cluster stopped | A start wrote a batch again that the header of the torn batch after it showed to be synced. A second power cut tore that write, and the next start believed the header | Both starts go by the same headers | `RecoveryTest`, `EveryCrashTest` |
| 1006376 | `600296c` | **A group had no owner for good,** with two of three voters well | One voter had a learner's uncommitted promotion, and so needed its vote. The learner alone had the next owner's first entry, so it refused, and never stood itself | A learner gets nothing of a term before its first commit | `LostPromotionScenarioTest` |
| 1016176 | `a60ffe7` | A rotten payload was never mended | The scrub read through the cache of blocks, which held all that the node had | It bypasses the cache | `FaultScenarioTest` |
| 1017136 | `a60ffe7` | A delete got `FULL` in no overload | It was put off once, and then found no owner. At its deadline it gave the old refusal | A refusal lapses with its owner | `ClaimTest` |

**The order of fetches.** A fetch fills up from the read that lacks least. We reasoned against two simpler rules, and built neither.
Shortest first alone starves the wide scan. Equal shares finish every read late, and an owner that serves from memory could drop a read's
first payloads before its last had come. Claims still get only what the reads leave: they fail no call by waiting.

**Why the crash search missed the torn batch.** Each of its batches held a promise, so a superblock recorded it. And each of its tears took
the whole block, header included. It now has both cases, and finds the bug with three faults.

**The learner.** That seed had a rollback, but the scenario needs none: one cut and one dead node will do.

| Option | Outcome |
|---|---|
| A learner gets only committed entries | Built first. A promotion then waits for a second round trip: beside a learner 100 ms away, the slowest put took 665 ms, against a limit of 500 |
| A learner votes without comparing its uncommitted tail | Not built. It changes the rule on which safety rests |
| **The same as the first, but only until the term's first commit** | From then on a live voter has an entry of that term. The best such log can't hold a promotion that a better learner's lacks |

## Known and not fixed

- A put that is admitted while a full voter is away can't commit if the other follower then dies, and the group's deletes wait behind
  it. This is from reading. [Promises](../../docs/limits.md) states it.
