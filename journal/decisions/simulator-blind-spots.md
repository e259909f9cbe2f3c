# The simulator's blind spots

0.5.0 passed 100,000 seeds, and still had a loss after a restart wait, learners that were never promoted, and late copies that
were never made. Each had been hidden by something that the simulator excused or never did.

| It used to | Now |
|---|---|
| Demand progress only after the load had stopped | `ProgressUnderLoad` demands puts, late copies, finished events and full membership while the trigger runs |
| Let workers delete what they could not read | They release it instead, so an unreadable event never finishes |
| Accept `DAMAGED`, and `FULL` for a delete, at any time | `RefusalRules` wants a cause within the last 5 s |
| Harm one disk, and none if there was one replica | Two of five, and the one of one |
| Bring a rollback's witnesses back within 52 s | They are cut off, or one of five stays down, for up to 130 s |
| Count a damaged disk as a failed holder for ever | Not once its node has been told to rejoin empty |
| Excuse a restored disk for the rest of the seed | For one start |
| Run windows of megabytes on disks of megabytes | The unit of `ByteLimits` is 64 B to 16 KiB in place of 1 MiB |
| Count rare paths in one static array | Each simulation counts its own, without the checker's recoveries |

## What the new seeds find in the old code

The server of `7e3e6df`, which is 0.5.0's but for the byte limits and the disk format's number, was run under them.

| Fault | Failing seeds |
|---|---|
| A node is told to empty its disk while one other holds a payload | 22 of 1,200 |
| A member is never promoted under load | 11 of 1,200 |
| With one replica, a damaged payload holds up its group | 5 of 1,200 |
| A restart wait ends and outvotes its witness | 4 of 1,200 |
| Five replicas commit on two disks | 2 of 1,200 |
| A spare that becomes the owner never fetches; a full replica refuses the state that would free it; a start tears the only superblock | None |

The failures are sorted by their complaint, and only one was traced. The last row's faults have scenarios, and the superblocks an
exhaustive test.

The spare's fault was hunted further. With every seed made idle first, 1 of 150 got `DAMAGED` on the old code, which was not shown to
be this fault. Planted in the new code, it escaped 120 such seeds. Probably a spare fetches the few kilobytes that it lacks before it is
elected; the scenario gives it far more.

## What they found in the new code

- **Workers that get nothing for good** (2 of 3,000 seeds; fixed in `e9d67e8`). Drifting clocks made a node read its load as a second. Its
  workers then earned payload only from its puts, and it took no puts because the buffer was full.
- **A rolled-back node that is heard again** (seed 2468 at `ffc4de0`). It had asked to rejoin, and then a power cut took the unsynced marks
  that exposed it. The restart wait covers that, and the seed lost nothing. But an owner that stayed would have judged its next request
  to rejoin by the index of the first. The owner now forgets that index when the member restarts.
- **Replicas that differ after a discard** (seed 31946 at `dac261c`). It deleted claimed events in the order of their leases, which each
  replica keeps for itself. They now go by number.
- **A closed run that "is not closed"** (seed 30295 at `dac261c`). With the controller away, a discard believed a node's stale map. Only
  the controller's can now refuse it.
- **Two restart waits in a row** (seed 11471 at `a4e952a`; fixed in `cbae1db`). The controller waited 60 s for a dead voter, then laid out a group whose
  restarted founders waited again. A founder that held no other group still did (seed 20382 at `ffc4de0`), until [it counted by the controller](restart-wait.md).
- **A controller without a majority after one machine's death** (seed 12471 at `742909a`). That machine had [two votes of four](changing-members.md#five-replicas-shrank-to-three).
- **An index that stays full with no event in it** (seed 14602 at `742909a`). Each run with far-apart numbers took 16 pages in every group for its first 16 finished
  events. It now gets 4. The simulated index had 96 KiB; a real node spent 90 KB on each such run.
- **A copy that is thrown away and then fetched** (seed 209022, just before `29c538b`). Two replicas had a fragment bare, and released the bytes of its retry.
- **Damage that the scrub never finds** (seed 17119 at `742909a`). It passed over what was in memory, where an owner keeps its live payloads for as long as it can.
- **A node that the controller distrusts for good** (seed 80486 at `6e9e669`). It asked to rejoin, lost power, and then found no fault with its disk. The distrust
  now ends when it reports and has stopped asking.
- **A member that never gets the map.** It lost power before it had saved one, and its other two seeds died. Peers now send the map to a node that it names.
  This was a wrong guess at the cause of seed 34846, below, but a scenario showed it to be real.

## Wrong guesses

- **A distant node must catch up.** With a unit of 64 B a follower's window is 1 KiB, which at 100 ms carries less than the load.
  That is physics, so only seeds with a window of two segments get a distant node.
- **`DAMAGED` needs a fault.** A distant owner takes three round trips to fetch and answer, which is more than a deadline of 300 ms.
  Distance now excuses calls of under a second.
- **One replica has one voter.** A group has two while it moves, so a wiped disk can stop a group whose other disk is intact.
- **No degraded group means that a wiped disk is made good.** A new group was laid out on two identities that were wiped in turn.
  The next harm now waits until the map has only the node's new identity.
- **A put that was sent during the faults is old.** It may be refused then and saved a minute later. Its late copies' 70 s now start at its save (4 of 32,000 seeds).
- **`DAMAGED` at a deadline is the fetch's fault.** It is only the last refusal that the call saw. Its time may have gone on a restart wait, on its turn among the
  workers, or on 70 fetches from afar (4 of 32,000). An owner must now get a new payload of the refused read within 250 ms.
- **The best log names the voters.** With one replica, a group had moved to a disk that then rotted beyond recovery. `MajorityRule` fell back on the former member's
  log, and blamed its intact disk (seed 77015773 at `3b21a10`). A voter without a disk now lets any harmed disk be the cause.
- **Some seed leads to the cluster.** With five replicas, two seeds died and the third had never reached the controller (seed 34846 at `5d30cee`). A new client then gets a member's
  address too. Letting a blank node join whoever calls it was rejected, as a machine that moves to another cluster could be taken back.
- **A counter for each thread, in the server.** `ArchitectureTest` refused it, rightly. The server now only calls an observer.

## A voter that the map had not heard of

In seed 97835 at `40c4151`, a learner became a voter, acknowledged a put, and then found its disk damaged. The map still had the group's earlier members, and
the repair took the node out of the target. The controller then knew of no tie between the two, asked the group nothing, and told the node to empty
its disk. That left one copy. Now every group that is moving is asked, and any that was asked before. The seed passes with that patched in.

A target can also return to exactly the recorded members while the controller changes. So a group is asked too unless an owner's report
confirms the map's members. The price is that a damaged node waits to rejoin while any group, even another's, has had no owner since the controller changed. Seeds 200,000 to 203,999 pass with it.

## Cost

A seed went from 68,000 steps to 100,000. On six cores of a busy 32-core AMD EPYC, 1,500 seeds took 141 s before and 171 s after,
with the JVM's warm-up. At that rate 100,000 seeds take 48 minutes on 24 cores.

Recovering disks for `MajorityRule` was 35% of the time. Two thirds of the recoveries waited for an entry that the replica ignored, or
that went to a disk which can't be recovered. Skipping those cut the recoveries by a third. The rest of the profile is flat. Checking only some
acknowledgements would save up to a fifth, and was ruled out.

Most of a recovery was loading a checkpoint that had not changed. The checker now keeps that state while none of its blocks is written, reads the whole log again, and
applies only the new records. Its share of a profile fell from 45% to 14%.
