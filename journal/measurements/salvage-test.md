# Testing salvage on real processes

A model that had written none of [the new salvage](../decisions/salvage.md) read it for weak spots, and then tried them through the gateway.
It recorded each `SAVED` fragment and each acknowledged keep with its result, and compared those with the claims and the dumps.

## Finds

| | How it showed | Cause | State |
|---|---|---|---|
| 1 | A second salvage freed a replica that was set aside: 104 of 200 fragments lost | It counted as a survivor, for which an event's finished number was proof | Fixed in `da52c844` |
| 2 | A returning node dropped 100 of 100 keeps that the heir lacked | Only fragments were compared | Likewise |
| 3 | Events were completed with empty fragments, and the returning node dropped the real ones: 68 of 200 | A finished number was proof if no event was incomplete | Likewise |
| 4 | 132 fragments of filling events were gone, and their span had no gap | A counted event passed for whole | Likewise |
| 5 | A node that was declared lost told its operator to empty it, without a word of a dump | The advice was older than dumps | Likewise, in its log only. The status doesn't name such a node |
| 6 | The only survivor takes puts, but gives no busy signal, so a replay fails | It takes itself for cut off | [Open](../bugs/lone-survivor-gives-no-busy-signal.md) |
| 7 | An event that was put out of order, lost, and begun anew had no gap | The gap went by the present count | Fixed in `b054e014` |
| 8 | A claim on a lost payload keeps its group at one voter | The fragment is neither dropped nor marked | [Open](../bugs/claim-keeps-a-salvaged-group-at-one-voter.md) |

The scripts of 1 to 4 and 7 failed before their fixes, and passed after them.

## Tried without a find

| Case | Result |
|---|---|
| Eight losses of a majority under load: four on 5 nodes with five replicas, two on 6 nodes and two on 12. The salvage was interrupted, repeated after a further loss, or met by frozen or killed survivors. Two began on 0.9.1 | Of 8,400 saved fragments, 1,260 were not delivered. The dumps had them all, and each vanished event was listed. In the five with no further loss, no survivor's disk had held one |
| A full, small heir, with a frozen survivor, and both then killed: three times | 3,200 of 3,200 fragments each time, and every keep |
| A full buffer, and two survivors that were each away for part of the puts, with about 60 rotten payloads each: twice | 1,936 and 1,924 fragments, all right |
| A majority that thaws or restarts just after the salvage, under puts: three times | Nothing that was acknowledged after the salvage was missing. 18,032 fragments were delivered or dumped |
| A lost controller, and a run that is opened again with other settings | Both runs' fragments were right. The replay put 716 of 716 |
| A full node that is set aside, dumped and released | The fill fell to 0. The buffer then took 1,872 fragments, and 1,956 at first |
| Drains of a live and a dead node, and two wipes, under load: once after a salvage, once without | 14,890 events were right, and nothing was left set aside |

Each case ran only so often, on nodes of at most 256M, and most of them before the last fix. Cut links and power cuts were not tried.
With a retry window of 5 s, a survivor that lagged was set aside in 5 groups with nothing lost. That is the stated cost of the fix for 1.

## A second test: every path that frees a payload

Another model then listed those paths, and asked of each whether the guard covers it.

| Path | Covered? |
|---|---|
| A later generation's message or map, or a refounding | Yes |
| An untrusted disk rejoins empty | **No.** Any owner's word would do, and a group that didn't list the node wasn't asked. One damaged checkpoint cost 200 of 400 fragments on real processes, and none after the fix. A disk that was waiting emptied itself upon the very salvage that the status advised |
| A member is left out in its own generation | **No.** A lone heir drops a survivor once an empty disk has its address. Back on its old disk, that survivor discarded the only copies |
| A state is installed | **No**, for the same survivor, if it became a member again before the map reached it. The first fix missed this |
| `evbuf node drain` says "is empty" | **No.** It said so with `--no-wait`, for a node that had just stopped, and for a diverged replica |
| A receipt | Yes, by reading: it must match all copies and keeps. But it is never used up, so it outlives a dump that is deleted |
| The compactor, the scrub and checkpoints | Yes, by reading, and by the scenario that writes a whole disk beside such a replica |
| `run discard`, and a run that retires | Yes, in a new scenario |
| Either of two heirs displaces the other | Yes, in a new scenario |
| A diverged replica's disk is damaged | [No, and fixed since](../bugs/damaged-disk-gives-up-the-first-history.md) |

`ReplicaState.isVouchedForBy` now decides for discards, installs and untrusted disks alike. Each fix's test failed without it.

**Who judges an untrusted disk.** The controller could refuse every rejoin once any group has been salvaged, but then no disk would ever heal unaided again.
So it sends its groups' generations, and the node reads its disk as a dump would. What it can't read counts as needed. After a salvage, an unreadable manifest therefore always takes an operator.

**Doubts.** A dropped survivor might catch up from the heir's log instead of a state, and apply the entries that drop its copies. That needs the log to stay untrimmed, which 24 timings didn't bring about.
The status names neither a declared-lost node that holds such events, nor a drained one whose disk is untrusted. A drain knows of a stopped node's only while the controller has its last report.

## A third test: what the heir's own log may hold

A third model checked these promises against a record of the gateway's answers. A saved fragment is readable, or else in a gap or a `SALVAGED` claim.
Nothing that was readable after the salvage vanishes when the lost nodes return. The dumps have every saved fragment of an undeleted event, and every keep with its result. A full buffer drains with whole events.

| Find | State |
|---|---|
| [A deposed owner's stale deletes were applied](../bugs/salvage-applies-a-stale-delete.md): 8 of 24 kept events were gone | Fixed: none |
| [Its mark or close hid a gap](../bugs/deposed-heir-hides-a-gap.md): 8 of 24 lost fragments were unlisted | Fixed: none |
| [A refused `run open` advised a salvage that does nothing](../bugs/refused-open-advises-a-vain-salvage.md) | Fixed |

Reading found the first two. They need a freeze with cut links, as when a virtual machine is paused. Two tries with `SIGSTOP` alone missed them, probably because the node then finds the new term in its sockets.

| Tried without a find, on real processes of 128M and before these fixes | Result |
|---|---|
| One node is killed, frozen or rolled back under puts and keeps, and misses an open and a close. Two or three others are lost, salvaged around, mostly group by group, and return: six times | Of 7,025 saved fragments 1,289 were gone, and each was accounted for. The dumps had them all, and all 416 keeps |
| The same with a reboot | No verdict: groups waited as documented, and the script ran out of time |
| A buffer that is full of half-built events, and a reboot of one node, or of all. Their late copies then count as repair | 7,000 of 7,000 events whole, each time |
| Such a buffer on five nodes, of which two are salvaged around and return | 6,716 whole. The other 284 waited for a lost fragment, and the status said so. They were not compared with dumps |

**Doubt.** A put can make a stale heir log a run's close before it has proposed that run's gap, which would then be skipped. Ten tries in the simulator didn't bring that about.

**Not tried:** two histories with a damaged disk, and rotten payloads.
