# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, and the test. Numbers are those of the list that was drawn up for 0.6.0. Bugs without one were found since.

## Open

[Known issues](../../docs/known-issues.md) lists them, worst first. `tools/known-issues` writes that page from each file's title, `Status:`, `Harm:` and `Meanwhile:`.

## Limits

No program can prevent these. Each file says why.

| | Bug |
|--:|---|
| 11 | [11. If a lost node's copies don't fit on the others, new events are refused until they do](11-loss-in-a-full-buffer.md) |
| 16 | [16. Event numbers in no order fill the index](16-unordered-numbers-fill-the-index.md) |
| 33 | [33. Moving an archive folder to another disk destroys kept events](33-moving-an-archive-folder.md) |
| 78 | [78. `close` in a signal handler hangs for good](78-close-in-signal-handler.md) |
| | [A stock Redis client's bare order acts late if its whole connection was delayed, or if no other order came between](bare-order-has-no-age.md) |
| | [`--claim-after` is shorter if it is counted from a slow `SAVED`](claim-after-counts-from-arrival.md) |
| | [C++'s `close` or `flush` can hang in a signal handler](cpp-close-in-a-signal-handler.md) |
| | [A former majority that reaches no current node saves puts that the cluster never gets](cut-off-majority-serves-after-a-salvage.md) |
| | [A deleted data file is gone once no process has it open](deleted-file-needs-a-process.md) |
| | [A file server that swaps its folder back and forth within one file can hide that file](file-server-swaps-its-folder.md) |
| | [A former cluster with most of its nodes, or most of a client's seeds, still serves that client](former-cluster-that-is-mostly-up.md) |
| | [Whoever has a role's key has all its rights, until the set is replaced](holders-of-a-key-look-alike.md) |
| | [Once ledgers fill a node, the oldest go before their two hours are over](ledgers-that-fill-a-node-go-early.md) |
| | [Once finished events' numbers fill a node, a series that lags among them gets `TOO_LATE`](numbers-that-fill-a-node-are-merged.md) |
| | [Some unusual endings of a Python or C++ program lose its writer's unconfirmed fragments](odd-endings-of-python-lose-the-buffer.md) |
| | [A mover can't tell whether a copier has yet to fill some tables of a file from 0.13.0 or earlier](old-files-have-unchecked-tables.md) |
| | [A replay can't tell two runs of one number apart if 0.16.0 or earlier opened both](old-runs-have-no-identity.md) |
| | [If the clocks are set during an outage in which the controller's machines reboot, a run's stopped time is off by that step](only-the-date-spans-a-reboot.md) |
| | [A node answers `SAVED` for about a second while its file is being overwritten](overwrite-outruns-any-check.md) |
| | [Quarantine can't tell a farm that breaks on its last events from events that kill it](quarantine-errs-both-ways.md) |
| | [The list of unclosed writers has one whose close never arrived, lacks news that was never sent, and names only the latest 2,048](record-of-writers-has-bounds.md) |
| | [A replay fails for events that its run finished long ago, even if filters had them whole](replay-cannot-vouch-for-finished-events.md) |
| | [A restart without its marker, beside a dead node, needs an operator](restart-without-a-marker.md) |
| | [Rot in the last batch and both its superblocks makes a disk look a round older](rot-can-pass-for-a-rollback.md) |
| | [A salvage can't name a run that no survivor has heard of](salvage-cannot-name-an-unknown-run.md) |
| | [A `--ship` command that exits with 0 after a failed upload loses its file](ship-command-is-trusted.md) |
| | [A `--ship` command that hangs on one stream's file holds up the others until its timeout](ship-command-runs-alone.md) |
| | [A machine that is restored with its memory serves old data, if no running node heard what it has lost](snapshot-with-memory-forks-a-group.md) |
| | [A stranger at most of a client's seeds, or at the client's own address, can keep it out](strangers-can-stop-some-clients.md) |
| | [A timeout marks the events of a readout that was waiting for another group](timeouts-cannot-know-why-a-readout-is-late.md) |
| | [A summary counts a refusal whose answer never reached its readout](unheard-refusals-count.md) |
| | [Before `finalize`, a faulty client's word of a salvage stops a cluster that has a silent node](unproven-salvage-stops-a-level-14-cluster.md) |
| | [Past the retry window, a repeat is answered by its event's fate](what-a-full-node-forgets.md) |
| | [With a wrong clock, an earlier heir of the controller shuts out the later](wrong-clock-picks-the-earlier-heir.md) |

## Cases of another bug or limit

| | Bug |
|--:|---|
| | [`faulthandler` on SIGTERM gets in the way of a child's writer](faulthandler-on-sigterm.md) |
| | [A native handler that is older than a child's writer passes SIGTERM to the real default](native-handler-older-than-the-writer.md) |
| | [A terminated child that handles SIGTERM itself can still lose its writer's fragments](sigterm-beside-a-childs-handler.md) |
| | [A terminate handler that is set between the last put and the exception runs first](terminate-handler-after-the-last-put.md) |

## Fixed

| | Bug |
|--:|---|
| 4 | [4. A rolled-back disk lost saved fragments if the other holder was 60 s late](04-rollback-and-a-late-witness.md) |
| 5 | [5. `FINISHED` for a fragment that was never stored](05-finished-for-what-never-came.md) |
| 6 | [6. The retry window shrinks to 15 s in a node with room](06-retry-window-shrinks.md) |
| 7 | [7. A restart beside a dead node stopped their groups for 60 s](07-restart-beside-a-dead-node.md) |
| 8 | [8. A witness that answered but couldn't be elected held its group up without bound](08-unelectable-witness.md) |
| 10 | [10. A readout that alone can't reach an owner stays cut off from its groups](10-few-clients-cut-off.md) |
| 12 | [12. Puts were slow for over 10 s after a restart of all nodes](12-slow-after-restart-of-all.md) |
| 13 | [13. A damaged node can't rejoin while another's group is stopped](13-rejoin-waits-for-another-group.md) |
| 14 | [14. A group returns to a restarted node before every readout is connected](14-group-returns-before-readouts.md) |
| 15 | [15. An even split of the network raises the busy signal on both sides](15-even-split-raises-busy.md) |
| 17 | [17. Emptied seeds never rejoin, and lead no client to the cluster](17-emptied-seeds-never-rejoin.md) |
| 18 | [18. Refusals below the capacity](18-unexplained-refusals.md) |
| 19 | [19. A lone worker's deadly event was quarantined only after about an hour](19-lone-workers-deadly-event.md) |
| 20 | [20. No one limit holds a node's memory](20-no-limit-on-memory.md) |
| 21 | [21. Two cases of the disk's recovery each cost a copy](21-two-cases-of-recovery.md) |
| 22 | [22. Strangers can keep new links from opening](22-strangers-block-new-links.md) |
| 23 | [23. The status showed a rolled-back node as down](23-rolled-back-node-shown-as-down.md) |
| 24 | [24. The documents say more, or other, than was measured](24-figures-that-were-not-measured.md) |
| 25 | [25. Fresh seeds still fail](25-fresh-seeds-still-fail.md) |
| 26 | [26. Late changes of behaviour had no test](26-changes-without-tests.md) |
| 27 | [27. The audit passed any stall under 90 s](27-audit-passed-long-stalls.md) |
| 28 | [28. The audit's waits were lengthened after two faults failed](28-audit-waits-lengthened.md) |
| 29 | [29. Scenarios whose timing or set-up was moved after they failed](29-scenarios-that-were-moved.md) |
| 30 | [30. The simulator was made to excuse or avoid cases that had failed](30-simulator-excused-failures.md) |
| 31 | [31. A burst for a stopped group gets other groups' puts refused in Java](31-burst-outruns-javas-thread.md) |
| 32 | [32. Salvage starts a group empty while its survivor runs at a new address](32-salvage-misses-a-moved-node.md) |
| 34 | [34. Nodes that missed a forming anew capture clients and empty nodes](34-old-nodes-capture-clients.md) |
| 35 | [35. A zone that is lost while a group has four voters stops it for good](35-zone-lost-with-four-voters.md) |
| 36 | [36. A node that restarts in another zone leaves two copies in one zone](36-node-changes-its-zone.md) |
| 37 | [37. A drained node that is down for 10 s returns undrained](37-drain-forgotten.md) |
| 38 | [38. Draining in two zones removes the wrong voter](38-wrong-voter-removed.md) |
| 39 | [39. Choosing one of two histories keeps the other's map](39-map-of-the-other-history.md) |
| 40 | [40. A healthy node is declared lost while the controller fails over](40-healthy-node-declared-lost.md) |
| 41 | [41. Replay of a run with two streams leaves events out, and exits 0](41-replay-leaves-events-out.md) |
| 42 | [42. One flipped bit in an archive's `event` or `state` is replayed as a wrong event](42-flipped-bit-replays-wrong-event.md) |
| 43 | [43. One node's return crashes both others](43-catch-up-passes-the-frame-limit.md) |
| 44 | [44. Checkpoints use up the reserve for claims](44-checkpoints-eat-the-reserve.md) |
| 45 | [45. A returning or overfilled node stops at every start](45-catch-up-overfills-the-disk.md) |
| 46 | [46. A node that is 11% full runs out of heap at every start](46-start-builds-old-copies.md) |
| 47 | [47. A full buffer refuses the fragments that would complete its events](47-completing-fragments-refused.md) |
| 48 | [48. Many left-out subdetectors, or many wide runs, hung every node](48-turns-without-bound.md) |
| 49 | [49. A few scans at once exhaust the gateway's heap, and it stays up, dead](49-scans-exhaust-gateway.md) |
| 50 | [50. A node that couldn't start a thread stopped serving, and never exited](50-no-thread-leaves-node-half-dead.md) |
| 51 | [51. The launcher's caches and failures spoiled starts and results](51-launcher-spoils-results.md) |
| 52 | [52. An `Error` in one put's callback leaves other puts without an end](52-error-in-a-callback.md) |
| 53 | [53. An acknowledged order was not yet in force](53-orders-in-force.md) |
| 54 | [54. Events were marked `SPACE` too soon](54-space-too-soon.md) |
| 55 | [55. "Nothing was done" after something was](55-refused-but-done.md) |
| 55 | [55. Salvage says "Nothing was done" after it has salvaged some groups](55-salvage-says-nothing-was-done.md) |
| 56 | [56. A delete overtakes the keep that was called before it](56-delete-overtakes-keep.md) |
| 57 | [57. In a full buffer a repeated keep, and a stale one, got `FULL`](57-repeated-keep-when-full.md) |
| 58 | [58. One node's refusal of a link ends good calls in `DENIED`](58-one-node-denies-for-all.md) |
| 58 | [58. The status called a node with other credentials or another version down](58-status-calls-a-denying-node-down.md) |
| 59 | [59. Intact fragments are called `DAMAGED`](59-late-copies-called-damaged.md) |
| 60 | [60. One readout's long deadline holds the busy signal down](60-long-deadline-hides-overload.md) |
| 61 | [61. A run opened just after a change of controller took stopped groups](61-new-run-takes-stopped-groups.md) |
| 62 | [62. A cancelled claim is renewed, and a claim with a refused keep is not](62-renewals-of-the-wrong-claims.md) |
| 63 | [63. Puts that `close()` ends are missing from the run's summary](63-closed-puts-miss-the-summary.md) |
| 64 | [64. A gateway obeyed a replaced password for 30 s, and never took up an added host's certificate](64-old-password-and-added-host.md) |
| 65 | [65. An owner whose data links are dead keeps its groups](65-dead-data-links.md) |
| 66 | [66. A node that is deaf, or whose disk hangs, keeps an empty buffer full](66-deaf-or-hung-node-counts.md) |
| 67 | [67. When host names swap addresses, links stay on the wrong nodes](67-links-on-the-wrong-nodes.md) |
| 68 | [68. A claim that is caught in a stopped group blinds its client to that node](68-caught-claim-blinds-the-client.md) |
| 69 | [69. Two suspects stop a whole worker loop](69-suspects-starve-a-loop.md) |
| 70 | [70. One ready event that nobody asked for kept a clogged buffer full](70-ready-event-stops-last-resort.md) |
| 71 | [71. With one link to the controller's node cut, no run could close](71-close-with-a-cut-link.md) |
| 72 | [72. An unreadable event blocks the archiver, and a failing stream repeats the others](72-one-event-or-stream-blocks-the-archiver.md) |
| 73 | [73. A replay that was cut short can't be repeated if the run has `--incomplete-after`](73-replay-cannot-be-repeated.md) |
| 74 | [74. A cluster that once had seven zones can't be drained below five nodes](74-controller-never-shrinks.md) |
| 75 | [75. Lost nodes split the busy signal's gossip](75-lost-nodes-split-the-gossip.md) |
| 76 | [76. Python's `put_many` saves the wrong bytes from a generator that reuses its buffer](76-put-many-reused-buffer.md) |
| 77 | [77. Writers drop fragments at exit](77-writers-at-exit.md) |
| 79 | [79. With several groups stopped, writers give up their oldest fragments](79-oldest-given-up.md) |
| 80 | [80. One keep that the gateway refuses for memory costs a worker all its claims](80-refused-keep-stops-renewals.md) |
| 81 | [81. A forked child's busy watch says "clear" for ever](81-forked-watch.md) |
| 82 | [82. Claims don't outlast a gateway's restart, and after one a worker holds two suspects](82-claims-through-gateway-restart.md) |
| 83 | [83. A closed loop doesn't give back an event whose first page was being read](83-closed-loop-keeps-unsent.md) |
| 84 | [84. Five more things that the status got wrong](84-false-status-left.md) |
| 84 | [84. The page and the status said false things](84-false-status.md) |
| 85 | [85. Five small faults of the command line, and a failed write blamed on the port](85-small-faults-of-commands.md) |
| 86 | [86. `cluster start` fails after `declare-lost`, and several `cluster init` form several clusters](86-start-and-init.md) |
| | [A few frames from any role stop every node](a-few-frames-exhaust-a-nodes-heap.md) |
| | [A flood of hashed or sparse event numbers collapsed a healthy cluster](a-ruling-for-each-scattered-event.md) |
| | [A mover and a replay take an absent stream's folder for empty](absent-stream-passes-for-empty.md) |
| | [A replay or a mover passes over a volume whose mount point has gone too](absent-volume-without-its-mount-point.md) |
| | [An action by token that looks its run up is overtaken by one on the `Claim`](action-by-token-is-overtaken.md) |
| | [An operator's call outlives its deadline](admin-call-outlives-its-deadline.md) |
| | [The advice for a damaged kept event deletes its intact fragments](advice-deletes-intact-fragments.md) |
| | [The advice for shrinking a node didn't work under a server](advice-to-shrink-a-node-fails.md) |
| | [The marker that a refusal advises lies above a file server's disk](advised-marker-lies-above-the-volume.md) |
| | [The advice to open a new run left the trigger stopped](advised-new-run-leaves-the-signal-up.md) |
| | [The alert on failed puts was blind for an hour after a forming anew](alert-is-blind-after-forming-anew.md) |
| | [The alerts missed a short outage and a quarantine](alerts-miss-short-trouble.md) |
| | [Another cluster empties a damaged disk](another-cluster-empties-a-damaged-disk.md) |
| | [Files beneath an unmounted volume, or in a folder named `s3:`, count as archived](archive-beneath-a-volume.md) |
| | [An archiver whose folder can't be synced fills its disk with repeats](archive-folder-cannot-be-synced.md) |
| | [An archiver's thread dies or hangs, and its health stays good](archive-thread-fails-unnoticed.md) |
| | [After a salvage, an archiver deletes events that it never wrote](archiver-deletes-events-it-never-wrote.md) |
| | [In a run with blocks, an archiver can't write what it holds once its cluster is down or replaced](archiver-drops-what-it-holds.md) |
| | [An archiver without a home forgets its volume](archiver-forgets-its-volume.md) |
| | [An archiver's work holds off the last resort](archiver-holds-off-the-last-resort.md) |
| | [An archiver in a container of 1G runs out of heap on a backlog](archiver-in-a-container.md) |
| | [An archiver or a web server could live on without a thread that it needs](archiver-or-page-half-dead.md) |
| | [An archiver takes the events of its own hung file again](archiver-takes-a-hung-files-events-again.md) |
| | [An archiver whose disk hangs keeps its events from healthy archivers](archivers-disk-hangs.md) |
| | [Archivers remove each other's drafts](archivers-remove-live-drafts.md) |
| | [Every user can read archives and dumps](archives-are-readable-by-all.md) |
| | [A volume that is mounted on demand passed for absent](automounted-volume-passes-for-absent.md) |
| | [Background jobs on its neighbours hide a starved node](background-jobs-hide-a-starved-node.md) |
| | [Balancing destroys an only copy that is unreadable for a minute](balancing-leaves-unreadable-copies.md) |
| | [A stock Redis client's late change of a setting undoes one that was made since it connected](bare-order-arrives-late.md) |
| | [A batch within the stated limits is refused](batch-within-the-limits-is-refused.md) |
| | [A lost majority's dead time may go uncounted](believed-stop-not-counted.md) |
| | [The benchmark charged puts for stopped groups to its load machine](benchmark-blames-its-load-for-stopped-groups.md) |
| | [Two benchmarks on one machine could take the same ports](benchmarks-take-the-same-ports.md) |
| | [A bind mount hides that the archive's volume is absent](bind-mount-hides-an-absent-volume.md) |
| | [The ledgers of blocks take uncounted room, until a node stops](block-ledgers-take-uncounted-room.md) |
| | [A test of the bounds fails if a call overtakes the reply before it](bounds-test-outruns-an-io-thread.md) |
| | [After its clients were cut off for a second, a node lent a group](brief-cut-lends-a-group.md) |
| | [A broken filter can send one of the last events to quarantine](broken-worker-quarantines-a-last-event.md) |
| | [Another client's backlog gets a light run's puts refused, though they would cost the nodes almost nothing](bulk-backlog-sheds-a-light-run.md) |
| | [A keep or pass got `FULL` in a nearly empty buffer, during a burst](burst-of-results-gets-full.md) |
| | [A burst took a run far past its share of a small node](burst-overshoots-a-share.md) |
| | [The trigger stays paused after moves are called off](busy-after-moves-are-called-off.md) |
| | [An intact fragment is called `DAMAGED` while its holders' disks are busy](busy-holder-taken-for-damage.md) |
| | [A busy node misses an overwrite of its file in place](busy-node-misses-an-overwrite.md) |
| | [A busy node never finds a rotten copy](busy-node-never-scrubs.md) |
| | [A node's read cache erases saved events from a peer](cache-keeps-old-blocks.md) |
| | [A Java scan skips a page after a cancelled `next`](cancelled-scan-skips-a-page.md) |
| | [A rebooted node waits for a dead founder of a group that is younger than the reboot](census-after-the-layout.md) |
| | [A checkpoint that points to the wrong entry stops the node, or goes unnoticed](checkpoint-points-to-the-wrong-entry.md) |
| | [A child that sent itself SIGTERM could hang, and lose its writer's fragments](child-that-terminates-itself.md) |
| | [A claim of a chosen event ignores its trigger types](chosen-event-ignores-types.md) |
| | [A claim on a lost payload keeps a salvaged group at one voter](claim-keeps-a-salvaged-group-at-one-voter.md) |
| | [A large loop's claims leave no memory for its verdicts](claims-leave-no-memory-for-verdicts.md) |
| | [Other claims could starve events that were set aside](claims-starve-set-aside-events.md) |
| | [A client whose path to one node loses large packets stays cut off from its groups](client-loses-large-packets.md) |
| | [A run's close dropped the last event of the first of 64 ending blocks](close-drops-the-first-blocks-last-event.md) |
| | [The summary doesn't count what a writer's close gives up](close-gives-up-uncounted.md) |
| | [A writer that closes while its gateway is frozen is listed as unclosed](close-in-a-freeze-counts-as-unclosed.md) |
| | [A closed run or block forgets its last event, and its ledger lists the later numbers as missing](closed-block-forgets-its-last-event.md) |
| | [A run with closed blocks but no block size stops its owners](closed-blocks-without-a-size.md) |
| | [A block's ledger that was given as closed could be given as open again](closed-ledger-turns-open-again.md) |
| | [Closed runs fill the map, and then no run opens](closed-runs-fill-the-map.md) |
| | [After a salvage, closed runs' blocks had no ledger, and their files no manifest](closed-runs-lack-ledgers-after-a-salvage.md) |
| | [An archiver in a container forgets its volumes at a restart, and writes beneath one that isn't mounted](container-forgets-its-volumes.md) |
| | [A power cut just after a volume was briefly moved or covered can undo a file's rename](covered-volume-misses-a-sync.md) |
| | [C++ sends freed memory as a run's stages](cpp-command-outlives-its-words.md) |
| | [C++'s wait at exit ignores signals, and gives no outcomes beside a frozen gateway](cpp-wait-at-exit.md) |
| | [A node in a crash loop puts off the last resort](crash-loop-puts-off-the-last-resort.md) |
| | [In a nearly full node, ledgers lasted only a minute, however little room they took](crowded-ledgers-last-a-minute.md) |
| | [A change of controller during a rejoin ended a drain](cut-in-a-rejoin-ends-a-drain.md) |
| | [A group stopped if one member was dead and the other two were cut from each other](cut-link-beside-a-dead-node.md) |
| | [One cut link kept the last copy away, and blocked drains and repairs](cut-link-keeps-copies-away.md) |
| | [One cut link made a healthy group refuse all its new events](cut-link-refuses-a-slot.md) |
| | [A batch that never arrived whole counts in the run's summary](cut-off-batch-is-counted.md) |
| | [A read gets `DAMAGED` while a peer has the good copy in its log](damaged-beside-an-unapplied-copy.md) |
| | [A damaged `capacities.json` and one absent drive stop a whole server](damaged-capacities-stop-a-server.md) |
| | [A damaged disk gives up the first of two histories](damaged-disk-gives-up-the-first-history.md) |
| | [A damaged disk was kept for a loss that never was](damaged-disk-is-kept-for-no-loss.md) |
| | [Damage to a checkpoint's manifest hid all of a disk's events](damaged-manifest-hides-a-disk.md) |
| | [One fragment that is never resent makes all later grants last twice as long](dead-readout-prolongs-grants.md) |
| | [Sixteen dead sectors that were slow to fail held up all of a node's reads](dead-sectors-hold-up-all-reads.md) |
| | [An archiver with dead storage kept events from a healthy one](dead-storage-never-pauses-an-archiver.md) |
| | [One dead zone refused all new clients' puts](dead-zone-refuses-new-clients.md) |
| | [A node that dies before a fragment is found unreadable stalls its group's repair](death-before-damage-stalls-repair.md) |
| | [`declare-lost` times out on a controller that answers reads and can't commit](declare-lost-beside-a-hung-disk.md) |
| | [`declare-lost ADDRESS` took the empty replacement, not the dead disk](declare-lost-took-the-replacement.md) |
| | [A delete gets `FULL` just as its group's stop ends](delete-gets-full-as-a-stop-ends.md) |
| | [Deleted events put off the last resort for their whole retry window](deleted-events-put-off-the-last-resort.md) |
| | [Deleted events used up the disk's reserves, and half-built ones were given up](deleted-events-use-up-the-reserves.md) |
| | [Puts that a client denied by itself kept their credit](denied-puts-keep-their-credit.md) |
| | [A dense block's ledger doesn't list its one missing event](dense-block-lists-no-missing-event.md) |
| | [A deposed owner's last entries hide a salvage's gap](deposed-heir-hides-a-gap.md) |
| | [A distant operator's close ended in doubt beside a near client's orders](distant-close-times-out.md) |
| | [Under load, a distant replica's repair never ends](distant-replica-repairs-for-ever.md) |
| | [An archiver whose folder is named through a missing one makes empty folders beneath an absent volume](dotted-path-makes-folders-beneath-a-volume.md) |
| | [A volume at `.partial` stops all archiving](drafts-folder-on-its-own-volume.md) |
| | [`node drain` calls a node empty that has the only copies of events](drain-calls-a-shut-out-node-empty.md) |
| | [A drain gives up an only copy that is unreadable for a minute](drain-leaves-unreadable-copies.md) |
| | [`node drain` exits with 0 for a stopped or lost node whose folder has the only copies of events](drain-succeeds-beside-an-unseen-disk.md) |
| | [`drain --undo` of a zone or server skipped the nodes that weren't back yet](drain-undo-skips-late-nodes.md) |
| | [A dump leaves a span's stream out](dump-leaves-a-spans-stream-out.md) |
| | [A dump confirms doubtful keeps, omits marks, and has refused puts](dump-misreads-unapplied-entries.md) |
| | [`dump` gave nothing from a file that had lost its end](dump-refuses-a-shortened-file.md) |
| | [One flipped bit drops a whole group from a dump](dump-stops-at-damage.md) |
| | [The heir of an earlier salvage can displace that of a later one](earlier-heir-displaces-the-later.md) |
| | [Root left an earlier archive's marker if the new folder was reached by a link](earlier-marker-stays-beneath-a-link.md) |
| | [The status blamed a filling node for a signal that a frozen gateway had raised](early-signal-is-called-fast-filling.md) |
| | [A C++ or Python program that started during a forming anew got `WRONG_CLUSTER`](early-writer-is-tied-to-a-dead-cluster.md) |
| | [A claim without a wait comes back empty while events are ready](empty-claim-beside-a-backlog.md) |
| | [Runs that ended at an event used up the list of runs for good](ended-runs-fill-the-list-of-runs.md) |
| | [A run's ending waited for ever, on a signal that only its close would lower](ending-waits-for-its-own-signal.md) |
| | [An endless timeout raises `OverflowError`, and a relative `ca_file` breaks after `chdir`](endless-timeout-and-relative-ca-file.md) |
| | [A full buffer gives up events that lack more than its reserves hold](event-lacks-more-than-the-reserves.md) |
| | [Events timed out while their salvaged group refused their fragments](events-time-out-at-an-uncopied-heir.md) |
| | [The example readout can't restart after the retry window](example-readout-cannot-restart.md) |
| | [The example sources exit when their gateway restarts](example-sources-end-with-their-gateway.md) |
| | [A broken farm can exhaust the heap of a node whose index is full of tiny events](failed-claims-take-uncounted-heap.md) |
| | [An archiver whose disk is full as one stream hangs stays stopped after room is made](failed-probe-stops-healthy-streams.md) |
| | [A failed renewal isn't tried again for a third of the lease](failed-renewal-not-repeated.md) |
| | [One archiver that can't write stalls all nodes](failing-archiver-stalls-all-nodes.md) |
| | [The status called a farm too slow beside the finding that its workers fail](failing-farm-is-also-called-slow.md) |
| | [A failing stream, stage or run passes for healthy while others work](failing-workers-hide-behind-working-ones.md) |
| | [One batch of far-apart event numbers switched a run's stand-ins off](far-numbers-end-stand-ins.md) |
| | [A farm that breaks mid-run quarantines the healthy events that it held](farm-breaks-while-it-holds-events.md) |
| | [`tools/farm` reads three machines as six](farm-misreads-host-lists.md) |
| | [`faulthandler` on SIGTERM, imported by name or on musl](faulthandler-by-name-or-on-musl.md) |
| | [A read fails while its owner waits for a half-dead member's copy](fetch-waits-for-a-sick-source.md) |
| | [A few kept events that no archiver takes stop the last resort](few-kept-events-stop-the-last-resort.md) |
| | [A filter's credentials can delete kept events, which the ledger counts as archived](filter-deletes-kept-events.md) |
| | [Filters could claim the events of a span that was already kept](filters-claim-a-kept-span.md) |
| | [Filters' claims pile up on a slow link](filters-claims-on-a-slow-link.md) |
| | [Final ledgers kept an empty run busy](final-ledgers-fill-a-share.md) |
| | [After a restart of all nodes, an idle client's first claim gets `NO_MAJORITY` at once](first-claim-after-a-restart.md) |
| | [A new owner's first claims ignored the outage](first-claim-ignores-the-outage.md) |
| | [A run's first round was ruled at its start, and so stranded long after a failure](first-round-is-ruled-at-the-start.md) |
| | [A child survives `terminate` if threads make its first writers at once](first-writers-on-several-threads.md) |
| | [A flood of small fragments gets `NO_MAJORITY` on a healthy cluster](flood-gets-no-majority.md) |
| | [In a container, the folder beneath an absent bind mount passes for it if both have one path](folder-of-the-same-path-passes.md) |
| | [A value that was made to collide with the saved one gets `SAVED` if that is deleted or damaged, or in an overload](forged-values-pass-as-identical.md) |
| | [A forgotten block's ledger comes back, and says that all its events are missing](forgotten-block-comes-back-empty.md) |
| | [After a machine was restored with its memory, a returning node could give up a short history unreported](fork-outlasts-its-evidence.md) |
| | [Old nodes swallowed puts after a forming anew with other credentials](formed-anew-with-other-credentials.md) |
| | [A few nodes of a former cluster confirm a new client's puts](former-cluster-confirms-puts.md) |
| | [After a neighbour's stalls, a former majority confirmed puts that a salvage had ruled out](former-majority-saves-after-stalls.md) |
| | [One client's link could become any number of links between nodes](forward-chains.md) |
| | [A freeze times out events whose fragments came in time](freeze-times-events-out.md) |
| | [A client that froze before its first map blames the nodes](frozen-client-blames-the-nodes.md) |
| | [After all nodes froze for 4 s, a machine with thousands of TLS links lost puts for half a minute](frozen-cluster-costs-every-handshake.md) |
| | [A page that is frozen in a stall stretches the stall over the freeze](frozen-page-invents-an-outage.md) |
| | [An archiver writes beneath a volume that fstab names through a link](fstab-volume-behind-a-link.md) |
| | [An overload that has filled the buffer leaves a fifth of its fragments in half-built events](full-buffer-in-an-overload-splits-events.md) |
| | [A buffer that fills up never makes its last late copies](full-buffer-lacks-late-copies.md) |
| | [The test of keeps that wait for room lost its full buffer](full-node-regains-room-in-a-test.md) |
| | [One stream's full volume holds up the others](full-stream-holds-others-up.md) |
| | [Workers lose their claims, and writers give up, if the gateway's machine drops packets during a restart](gateway-machine-drops-packets.md) |
| | [A short reset of the gateway's machine costs a worker all its claims](gateway-machine-reset.md) |
| | [A running gateway serves no new program once its seed is dead](gateway-needs-its-dead-seed.md) |
| | [The gateway's unit takes the socket from its group at every start](gateway-unit-drops-its-sockets-group.md) |
| | [Large events are never archived over a slow link](giant-over-a-slow-link.md) |
| | [Giving up a damaged event deletes fragments that are intact again](give-up-deletes-mended-fragments.md) |
| | [Events are given up as abandoned just as an archiver frees room for them](given-up-as-room-comes-free.md) |
| | [The events that the last resort gave up put off its next round](given-up-events-put-off-the-next-round.md) |
| | [Events were given up while their readout waited for deleted ones to be forgotten](given-up-in-an-overdrawn-index.md) |
| | [Events were given up for space while kept ones held the reserves](given-up-while-the-archiver-waits.md) |
| | [The manual's way to give up a kept event fails while an archiver runs](giving-up-beside-an-archiver.md) |
| | [A client that had gone kept the busy signal up for good](gone-client-keeps-the-signal-up.md) |
| | [A new group can be laid out on two emptied disks](group-laid-out-on-emptied-disks.md) |
| | [On 500 nodes, 240 different lists of groups fill the map, and then no run opens](group-lists-fill-the-map.md) |
| | [A node's groups together used up its last reserve, and no event was completed](groups-together-use-up-the-reserve.md) |
| | [After a power cut, groups wait for an identity that their own node has erased](groups-wait-for-an-erased-identity.md) |
| | [A salvaged stand-in may never list its guests' gap](guest-gap-never-added.md) |
| | [Stand-ins make a drained run's span ledger uncertain, though no number was skipped](guests-make-a-dense-run-uncertain.md) |
| | [After a salvage into a full node, events are given up though their readout offers the rest](half-built-events-given-up-after-a-salvage.md) |
| | [A controller that was cut from some nodes took them for dead](half-cut-controller.md) |
| | [Out of direct memory, a gateway neither saves nor exits](half-dead-without-direct-memory.md) |
| | [A node that gets no large packets tells triggers that an empty buffer is full](half-deaf-node-keeps-busy-up.md) |
| | [Python printed a loss at the exit that the program had handled](handled-loss-printed-again.md) |
| | [Python handlers that each begin with a long native call starve the heartbeat](handlers-begin-past-a-late-heartbeat.md) |
| | [An owner offers its group, for ever, to a member that won't stand](handover-to-a-member-that-cannot-stand.md) |
| | [`hasEnded` could take twice its deadline](has-ended-outlives-its-deadline.md) |
| | [A head start looks like a backlog](head-start-looks-like-a-backlog.md) |
| | [A run lost its head start while its results found no room in a nearly full buffer](head-start-yields-without-room-for-results.md) |
| | [Connections that send only a batch's header hold other batches up](headers-hold-batches-up.md) |
| | [A healthy run kept a clogged one from being given up](healthy-run-stops-the-last-resort.md) |
| | [After a salvage, filters get and delete events of a held run or a kept span](heir-serves-under-old-orders.md) |
| | [An heir with a stale map records no gap](heir-with-a-stale-map-records-no-gap.md) |
| | [In a full index, higher events took the loans that the lowest needed](higher-loans-keep-the-lowest-out.md) |
| | [The page's history charges a second fault to the first one's node](history-blames-the-first-of-a-kind.md) |
| | [The history lost a readout's name, and blamed its own server for an outage](history-loses-names-and-causes.md) |
| | [The page's history starts empty after a restart with other seeds](history-lost-with-other-seeds.md) |
| | [The status named no worker that hoards events on short leases](hoarder-is-not-named.md) |
| | [Intact fragments on a hung disk are called damaged](hung-holder-taken-for-damage.md) |
| | [A hung source takes its events straight back](hung-source-takes-its-events-back.md) |
| | [When one stream's volume hangs, an archiver's other streams wait for about 30 s](hung-stream-delays-the-others.md) |
| | [Plain `EV.CLAIM` runs the gateway out of heap at about 64 filters](idle-claimers-exhaust-gateway.md) |
| | [A node that was filled to the edge became overfull at rest](idle-log-takes-the-reserve.md) |
| | [`cluster init` fails if it can't resolve the seeds' names, or if nodes spell them differently](init-knows-seeds-by-name.md) |
| | [Two `cluster init` that reach different seeds form two clusters](inits-across-a-cut.md) |
| | [Several `cluster init` at once form several clusters if they name different nodes](inits-with-different-seeds.md) |
| | [`inspect` says INTACT of a rotten, saved fragment](inspect-misses-the-last-put.md) |
| | [An interrupted dpkg forgets who uses a release](interrupted-dpkg-forgets-a-releases-users.md) |
| | [Ctrl-C leaves a Python source unable to close](interrupted-python-source-never-closes.md) |
| | [An interrupted first `cluster start` erased what had been saved](interrupted-start-erases-saved-data.md) |
| | [An interrupted upload counts as shipped](interrupted-upload-counts-as-shipped.md) |
| | [A put of a subdetector that the run lacks stops a node](invalid-subdetector-without-a-ruling.md) |
| | [An item that outgrows a segment stops every node, at every start](item-outgrows-a-segment.md) |
| | [A Java shutdown hook that puts under its callback's lock holds the exit up](java-hook-puts-under-a-lock.md) |
| | [A Java shutdown hook under a read lock lost puts, and one that joined a future hung](java-hook-under-a-read-lock.md) |
| | [A Java shutdown hook's puts died on a runtime without `java.management`](java-hook-without-management.md) |
| | [Java: puts from a shutdown hook were lost in silence](java-puts-from-a-shutdown-hook.md) |
| | [Java: two threads in `close` dropped refusals from the run's summary](java-two-closes.md) |
| | [After an update of Java, a server restarted no node and an archiver shipped nothing](java-update-ends-restarts.md) |
| | [After a salvage, JavaScript's Redis clients round tokens](javascript-rounds-tokens.md) |
| | [A Java filter's keep saves another event's result](keep-saves-the-next-result.md) |
| | [A kill while a data file is enlarged leaves a hole in it](kill-in-enlarging-leaves-a-hole.md) |
| | [A kill stalled the puts of seven starved nodes for 14 s](kill-stalls-seven-starved-nodes.md) |
| | [Large events outlast a worker's timeout, and fail unseen](large-events-outlast-the-timeout.md) |
| | [A put that needs over 2 s of a slow link is cut off again and again](large-put-taken-for-silence.md) |
| | [A silent node with the last intact copy loses its vote](last-copy-loses-its-vote.md) |
| | [After a holder's death, a payload keeps one copy for up to 45 s](last-copy-waits-for-room.md) |
| | [After a machine was restored with its memory, the last puts that a crashed node saved could vanish unreported](last-put-before-a-restore.md) |
| | [A stock Redis client's late mark or take-back acted again after it had been repeated](late-bare-orders-act.md) |
| | [A block that became final long after its neighbours lost its ledger at once](late-block-loses-its-ledger.md) |
| | [A late copy took the room in which an overfull node collects its log](late-copy-takes-an-overfull-nodes-last-room.md) |
| | [A late denial counts as the answer of a peer that has the payload](late-denial-taken-for-anothers.md) |
| | [A late grant goes to a later claim](late-grant-goes-to-a-later-claim.md) |
| | [A former owner's late answer gives `FULL` for a fragment that is saved](late-list-refuses-a-sent-put.md) |
| | [An order that reached a gateway late undid a later one](late-order-through-a-gateway.md) |
| | [A full buffer gives up a run's events while their readout is refused in another run](late-readout-in-another-run.md) |
| | [A full buffer gave up events while their late readout was at work on distant nodes](late-readout-on-distant-nodes.md) |
| | [An emptied node's late report made the controller take its successor for dead](late-report-ousts-a-successor.md) |
| | [One worker's late verdict stretches the next worker's lease past its bound](late-verdict-stretches-anothers-lease.md) |
| | [A terminate handler that is newer than a C++ writer drops its buffer](later-terminate-handler-drops-the-buffer.md) |
| | [The launcher's non-blocking outputs lost the output of commands](launcher-made-outputs-non-blocking.md) |
| | [A rebuilt node stops fetching just short of the end in a full buffer](learner-stops-in-a-full-buffer.md) |
| | [With a subdetector left out, a full buffer didn't wait for a late readout](leave-out-hides-a-late-readout.md) |
| | [The status is green while a leave-out with an end is in force](leave-out-with-an-end-is-invisible.md) |
| | [Many leave-outs wait in a full buffer, and hold up their run's changes](leave-outs-wait-in-a-full-buffer.md) |
| | [The ledger doesn't count events that a salvage made incomplete](ledger-omits-salvaged-events.md) |
| | [A block's ledger is dropped before its manifest is written](ledgers-go-before-their-manifests.md) |
| | [A replica that was moved away frees the last copy after its group has stopped](left-out-replica-frees-the-last-copy.md) |
| | [Events were marked `SPACE` while one waited for a paused farm](lent-event-waits-unseen.md) |
| | [Without a locale, files are shipped to a garbled name](letters-lost-without-a-locale.md) |
| | [Lettuce reported a whole `EV.MPUT` as refused if one of its fragments was](lettuce-sees-one-error-for-a-batch.md) |
| | [One late batch made a nearly idle node refuse every put](light-load-is-shed-for-good.md) |
| | [A symbolic link leads the password to another user's socket](link-leads-a-password-to-a-stranger.md) |
| | [`--move-only` misses an owed manifest behind a link, or in an archive below its folder](linked-run-hides-owed-manifests.md) |
| | [A salvage's list of gaps has no bound on its size](list-of-gaps-has-no-bound.md) |
| | [An archiver writes beneath a volume that its lists have missed](lists-of-volumes-have-gaps.md) |
| | [The status withheld its countdown just as it found that no worker claims](live-status-test-expects-a-forecast-at-once.md) |
| | [Loans that were granted at once ran a node out of heap](loans-granted-at-once-overdraw-the-index.md) |
| | [In a full index, loans in other groups keep the lowest event out](loans-in-other-groups-keep-the-lowest-out.md) |
| | [A logout makes a running node's next restart count as a reboot](logout-deletes-a-running-nodes-marker.md) |
| | [The only survivor of a salvage takes puts, but gives no busy signal](lone-survivor-gives-no-busy-signal.md) |
| | [A long deadline did not ride out an outage](long-deadline-is-shed-early.md) |
| | [A link whose packets took seconds seemed to carry nothing](long-packet-shows-no-rate.md) |
| | [A former cluster could confirm a put if the client's seeds had been silent before they were formed anew](long-silent-seeds-get-too-short-a-wait.md) |
| | [One mistaken command freezes or ends a gateway](long-word-freezes-a-gateway.md) |
| | [An ending's longer wait was acknowledged and ignored](longer-wait-is-forgotten.md) |
| | [A volume's `lost+found` fails a mover and a replay](lost-and-found-fails-the-mover.md) |
| | [A kept event with no intact copy blocks its stream's archiver](lost-payload-blocks-a-stream.md) |
| | [A fragment with no intact copy blocks its group's repair](lost-payload-blocks-repair.md) |
| | [An observer's complaints for made-up clients take healthy nodes' groups away](made-up-complaints-take-groups-away.md) |
| | [A worker's made-up holds hang a gateway for all its clients](made-up-holds-hang-a-gateway.md) |
| | [A manifest lists a file that the archiver has removed](manifest-lists-a-removed-file.md) |
| | [A manifest is shipped without its files](manifest-shipped-without-its-files.md) |
| | [The manual contradicted itself in 14 places](manual-contradicted-itself.md) |
| | [The manual's Java readout dropped refused fragments](manuals-readout-drops-refusals.md) |
| | [With 2,000 runs in a full buffer, the last resort's check stalled the nodes](many-runs-stall-a-full-node.md) |
| | [Clients with many seeds flood the nodes with pings](many-seeds-flood-the-nodes.md) |
| | [A late repeat of a saved put got `TOO_LATE` in a drained run that often used stand-ins](many-yields-make-repeats-too-late.md) |
| | [The map's versions outrun their era](map-versions-outrun-their-era.md) |
| | [A mass resend overloads the cluster](mass-resend-overloads.md) |
| | [A gateway of another release made writers drop fragments](mismatched-releases-drop-fragments.md) |
| | [A misplaced block at a segment's end stops a node at every start](misplaced-header-crashes-a-start.md) |
| | [`--move-only` exits with 0 if its folder vanishes, or if a failing command removes its file](missing-path-passes-for-moved.md) |
| | [A volume that was moved or covered during one file hid that file](moved-mount-keeps-its-id.md) |
| | [Quarantined events' results wedge a full buffer](moved-results-refill-the-reserve.md) |
| | [`--move-to` keeps only the start of a file that is being copied in](mover-cuts-a-growing-file.md) |
| | [A mover files runs under a link's name](mover-files-under-a-links-name.md) |
| | [A mover fails on a file whose results don't fit its heap](mover-needs-heap-for-results.md) |
| | [A mover takes a file that has its length but not its bytes](mover-takes-a-half-filled-file.md) |
| | [Moves that don't fit are never called off](moves-that-do-not-fit.md) |
| | [A controller that can't send data takes healthy nodes for sick](mute-controller-evicts-healthy-nodes.md) |
| | [A node that is cut off outbound says "not busy" while the buffer is full](mute-node-hides-the-busy-signal.md) |
| | [A node that can't send data never fetches what it lacks](mute-node-never-fetches.md) |
| | [A names file's total became a subdetector, and separators and quotes became parts of names](names-file-is-misread.md) |
| | [A names file is refused if a subdetector's name is a number](names-file-takes-no-number-as-a-name.md) |
| | [A child's first writer cuts SIGTERM's chain under a native handler](native-handler-over-faulthandler.md) |
| | [The native hash leaves its folder behind](native-hash-leaves-its-folder.md) |
| | [A client that repeated orders on a run kept a distant operator's order out](near-orders-starve-a-distant-one.md) |
| | [A client that started while only a former cluster's seed was up read and claimed from that cluster](new-client-reads-a-former-cluster.md) |
| | [A new client that reaches the heir too has its puts saved by a former majority](new-client-takes-a-former-majoritys-map.md) |
| | [A new controller accepts a drain that leaves too few zones](new-controller-drains-too-far.md) |
| | [New events borrow a full index without end](new-events-overdraw-the-index.md) |
| | [A new node of a later release finalized the cluster](new-node-finalizes-the-cluster.md) |
| | [A new owner didn't know that a waiting event had been lent room](new-owner-forgets-loans.md) |
| | [A new owner prolongs a leave-out's wait](new-owner-prolongs-a-leave-outs-wait.md) |
| | [A new run gets `NO_MAJORITY` in a buffer that is 35% full](new-run-waits-for-garbage.md) |
| | [A new run's ledger lacks its stages](new-runs-ledger-lacks-its-stages.md) |
| | [A node at 98% refuses new events for a tick, and tells nobody](new-segment-refuses-for-a-tick.md) |
| | [The log's newest entries can leave memory first](newest-entries-leave-memory.md) |
| | [A source's `next` outlasts its wait or a stop while the gateway is paused](next-outlasts-its-wait.md) |
| | [No alert fires while a salvaged group has a single copy](no-alert-for-a-lone-copy.md) |
| | [Once a node had shed, it could go on for good, on an empty cluster with the signal down](node-idles-while-it-sheds.md) |
| | [A busy node stops while its folder is given a link](node-stops-while-a-link-is-made.md) |
| | [A node without epoll takes every group](node-without-epoll-takes-every-group.md) |
| | [One cut link made a node without neighbours pass for dead](node-without-neighbours-passes-for-dead.md) |
| | [A null trigger type stops a Java client's later puts](null-type-stops-a-java-client.md) |
| | [Old disks that return after a salvage can overwrite newer puts](old-disks-overwrite-puts-after-a-salvage.md) |
| | [In a full buffer, an old gap hid the dead readout](old-gap-hides-a-dead-readout.md) |
| | [A node whose uplink was still slow could pass for recovered](old-link-inflates-a-rate.md) |
| | [Old nodes that outnumber a new cluster with other credentials take puts](old-majority-beside-other-credentials.md) |
| | [A new cluster's ledger makes an old cluster's files complete](old-notes-get-a-new-clusters-ledger.md) |
| | [An order that was answered `OK` was carried out again, and undid later ones](old-order-comes-back.md) |
| | [After `finalize`, 0.17.0's programs showed closed blocks and runs as ending](old-programs-show-closed-endings.md) |
| | [A receipt from before a salvage frees the only copies](old-receipt-frees-the-only-copies.md) |
| | [One lost write erases saved events from healthy nodes](old-record-passes-for-an-entry.md) |
| | [An old writer's fragments enter a cluster that was formed anew](old-writer-reaches-a-new-cluster.md) |
| | [A broken farm's older handlers send healthy events to quarantine](older-handlers-prove-a-broken-farm.md) |
| | [One node that couldn't start kept `cluster start` from running the others](one-bad-node-stops-cluster-start.md) |
| | [One client unseats healthy nodes](one-client-unseats-healthy-nodes.md) |
| | [One clogged node stays full for as long as other groups flow](one-clogged-node-stays-full.md) |
| | [One dropped fragment stopped a late readout for all of `--full-after`](one-dropped-fragment-ends-loans.md) |
| | [One event that stayed in an early block kept all later ledgers for good](one-event-pins-later-ledgers.md) |
| | [Reads of an intact fragment got DAMAGED while a peer that lacked it gave others](one-peers-denials-pass-for-damage.md) |
| | [One ping from an observer stops the cluster until its nodes restart](one-ping-stops-the-cluster.md) |
| | [A range got two holders if a judge lost a ruling](one-range-has-two-holders.md) |
| | [`--move-only` on one run's folder ignores the manifests that it is owed](one-runs-move-ignores-owed-manifests.md) |
| | [Only a name's first address is dialed](only-a-names-first-address-is-dialed.md) |
| | [Only copies lie in files that no manifest lists](only-copies-in-no-manifest.md) |
| | [In a total outage, the status said that open runs go on](open-runs-said-to-go-on.md) |
| | [Some 1,700 open runs without events stopped an idle cluster](open-runs-stall-idle-nodes.md) |
| | [The simulator blamed shares for the opening of their runs](opening-runs-passes-for-growth.md) |
| | [The simulator waits for held events that its operator can't resume](operator-cannot-meet-its-deadline.md) |
| | [The simulator's operator ignores a voter that was rebooted behind a cut](operator-ignores-a-voter-behind-a-cut.md) |
| | [An order that waited at the controller acted after its deadline](order-acts-after-waiting.md) |
| | [Ordinary events stall an archiver on a slow link](ordinary-events-over-a-slow-link.md) |
| | [After an outage, a run with a head start passes events that have waited longer than that](outage-lengthens-a-head-start.md) |
| | [Overdue late copies lose their room, and a full buffer stops](overdue-copies-lose-their-room.md) |
| | [Two overfull nodes stop a full buffer](overfull-nodes-stop-a-full-buffer.md) |
| | [Beside an overfull replica, every keep with a result gets `FULL`](overfull-replica-refuses-keeps.md) |
| | [The overload model's test passed by its seed](overload-model-passed-by-its-seed.md) |
| | [In an overload, a cluster sometimes finished a sixth fewer events](overload-sometimes-finishes-less.md) |
| | [A modelled overload in which a readout dies saved 5% less than its test asks, with most seeds](overload-with-a-dead-readout-misses-its-rate.md) |
| | [An owner that has both values compares only their hashes](owner-compares-only-hashes.md) |
| | [An owner that gets no large packets keeps its groups](owner-deaf-to-large-packets.md) |
| | [An upgrade deletes the operator's backup of the old release](package-deletes-a-backup.md) |
| | [The package deletes a release that a container has mounted](package-deletes-a-bind-mounted-release.md) |
| | [The package deletes the release of a waiting Java program](package-deletes-a-java-programs-release.md) |
| | [The package deletes files that it never installed](package-deletes-others-files.md) |
| | [The page calls resent puts lost, omits an outage's dead time, and blames archiving](page-misreads-an-outage.md) |
| | [A passing read error destroys saved fragments whose bytes are intact](passing-read-error-loses-data.md) |
| | [One run's long `--full-after` held for later runs too](patient-run-holds-others.md) |
| | [Workers' pipelines stop a gateway for good](pipelined-reads-stop-a-gateway.md) |
| | [A pool's child with its own handler for SIGTERM loses fragments in silence](pool-child-with-a-handler.md) |
| | [The end of a `multiprocessing.Pool` loses its writers' fragments in silence](pool-ends-writers.md) |
| | [A power cut emptied new credentials](power-cut-empties-credentials.md) |
| | [A power cut in a server's first start left it without nodes](power-cut-strands-a-new-server.md) |
| | [The printed reader skips linked folders](printed-reader-skips-links.md) |
| | [A readout's backlog on a slow link never drains](put-backlog-on-a-slow-link.md) |
| | [The put window hides a saturated owner, which then lends nothing](put-window-hides-a-saturated-owner.md) |
| | [A writer never connects on a Python that was built for old systems](python-built-for-old-systems.md) |
| | [Python's `close` lists each loss twice if a finalizer calls it while the gateway is slow](python-close-lists-losses-twice.md) |
| | [Python's `close` in a signal handler loses the buffer if a finalizer waits for the interrupted code](python-close-waits-for-a-finalizer.md) |
| | [A Python exit function that is the first to import the library loses its puts in silence](python-first-import-at-exit.md) |
| | [A Python readout returns, exits with 0 and drops its buffer](python-grandchild-drops-its-buffer.md) |
| | [A Python program hangs at its end if a generator or a `__del__` closes a busy watch](python-hangs-at-exit.md) |
| | [Python stores an enum's name as a label](python-misnames-an-enums-label.md) |
| | [Python keeps events in the wrong stream](python-misnames-an-enums-stream.md) |
| | [Python saves memory addresses for an array of objects](python-saves-addresses.md) |
| | [A gateway's restart kills a Python readout that has SIGPIPE at its default](python-sigpipe.md) |
| | [A Python worker dropped its connection when claims were recalled](python-worker-misreads-a-recall.md) |
| | [A busy Python worker misses SIGTERM](python-worker-misses-sigterm.md) |
| | [Near a full buffer, a put was sent twice without a fault](queued-rest-is-sent-twice.md) |
| | [A copy is read back from memory, and not from its disk](read-back-never-reaches-the-disk.md) |
| | [Without direct I/O, an archive's file is read back from memory](read-back-without-direct-io.md) |
| | [A read timed out at a distant new owner that was still fetching](read-ends-at-a-distant-new-owner.md) |
| | [A flipped bit passes the hash, and a read returns bytes that nobody sent](read-returns-bytes-that-nobody-sent.md) |
| | [A replay, a mover and a manifest take a folder that an archiver refuses](readers-check-less-than-archivers.md) |
| | [A readout that had skipped events got no fragment in, and completable events were given up](readout-that-skipped-goes-unseen.md) |
| | [Two readouts that skipped events wait at different groups, and completable events are given up](readouts-that-skipped-wait-apart.md) |
| | [A distant client's close got `READY` without end](ready-without-end.md) |
| | [Each reconnect of a C++ or Python worker begins its claims' longest hold anew](reconnects-renew-a-hung-claim.md) |
| | [A data file that had grown past 4G opened only beside its `capacity` note](recovered-file-needs-its-capacity-note.md) |
| | [`redis-cli` takes any host's key for any gateway's, so one host can collect the passwords meant for another](redis-cli-takes-any-hosts-key.md) |
| | [A group that was founded anew was served by its first founders too](refounded-group-has-two-lives.md) |
| | [A refused `run open` advises a salvage that does nothing](refused-open-advises-a-vain-salvage.md) |
| | [A refused `run open` showed the very retry window that was asked for](refused-open-showed-the-same-window.md) |
| | [C++ misses a new password after a change of folder](relative-password-file.md) |
| | [Marks through a gateway were off by one, or were never answered](relayed-order-leaves-the-loop.md) |
| | [Releases of one level were ordered as text](releases-are-ordered-as-text.md) |
| | [A removed owner that reboots keeps its old copy for ever](removed-owner-keeps-its-copy.md) |
| | [After a node's outage, two dead nodes could stop a group and its stand-in together](repair-puts-stand-ins-beside-their-homes.md) |
| | [The benchmark let a repeat of a saved put get `FULL`](repeat-in-an-overload-got-full.md) |
| | [The repeat of a large put in doubt is never sent if its comparisons use up the deadline](repeat-is-never-sent.md) |
| | [A repeat gets `SAVED` though no copy is intact](repeat-is-saved-over-rot.md) |
| | [A repeat of a block's ending was refused once its run had ended earlier](repeated-block-ending-is-refused.md) |
| | [A range got two holders if a restored disk brought back a ruling that was never committed](replaced-ruling-comes-back.md) |
| | [A replay counts events that have no fragment](replay-counts-empty-events.md) |
| | [A replay builds events from two different runs that had the same number](replay-merges-two-runs-of-one-number.md) |
| | [A repeated replay succeeds though a filter got only part of an event](replay-repeat-hides-a-loss.md) |
| | [A replay takes tables that read as zeros for empty fragments](replay-takes-a-hole-for-empty-fragments.md) |
| | [A replay takes two values for one if each ends in its own CRC](replay-takes-two-values-for-one.md) |
| | [A replay exits with 0 for events that it did not put](replay-vouches-by-counts.md) |
| | [A replay waits for room that its own events hold](replay-waits-for-its-own-events.md) |
| | [A delete that was reported as refused takes effect later](reported-verdict-is-sent-again.md) |
| | [Reports of writers pile up in the controller](reports-pile-up-in-the-controller.md) |
| | [The logged rescue of a deleted file had no room on a default server](rescue-command-has-no-room.md) |
| | [The command that rescues a deleted file could overwrite a rescued one](rescue-overwrites-a-rescued-file.md) |
| | [In a full buffer, a resend of a lost fragment gets `SAVED` and stores nothing](resend-is-saved-and-mends-nothing.md) |
| | [Resending a fragment that has no intact copy gets `SAVED`, and stores nothing](resend-of-a-lost-fragment.md) |
| | [One readout's resends get past a share](resends-get-past-a-share.md) |
| | [A mark that was sent again gave too low a count](resent-mark-counts-too-few.md) |
| | [An order that was in force got `INVALID`](resent-proceed-is-refused.md) |
| | [A full buffer stops, as two nodes' last reserves wear away](reserve-wears-away-without-a-restart.md) |
| | [After a restart in a full buffer, deleted events put off the last resort](restart-blames-deleted-events.md) |
| | [A restart just after a repair drops the last good copy of a fragment](restart-drops-the-last-copy.md) |
| | [A gateway's restart fails events that were claimed ahead](restart-forgets-give-backs.md) |
| | [A restart gives a skipped event a new turn, and completable events are given up](restart-renews-a-skipped-events-turn.md) |
| | [After a restart, a full buffer of large fragments drops the busy signal](restart-takes-segment-ends-for-room.md) |
| | [A restarted server ended the process that kept a deleted file](restarted-server-ends-a-keeper.md) |
| | [Results and deleted events take a run far past its share](results-and-deleted-events-pass-a-share.md) |
| | [A swap never ends once the target has neither of its nodes](retargeted-swap-never-ends.md) |
| | [In a full buffer, a retry of a saved fragment got `FULL`](retry-of-an-unfetched-fragment.md) |
| | [A returned event hides its run's older ones](returned-event-hides-older-ones.md) |
| | [A returning node crashes on a run whose number was used again](returning-node-crashes-on-a-reused-run.md) |
| | [A returning node stops a salvaged cluster whose heir it knows as lost](returning-node-shuts-the-heir-out.md) |
| | [Nodes that return with an old map add stopped time to a new run](returning-nodes-invent-dead-time.md) |
| | [A worker may not count a run, and seven calls outside a role are answered](roles-differ-from-the-manual.md) |
| | [A copy that a rolled-back disk forgot passes for a late one](rolled-back-copy-passes-for-a-late-one.md) |
| | [After a rollback and a lost node, filters got and deleted events of a held run or a kept span](rolled-back-group-serves-under-old-orders.md) |
| | [A lagging series' new events get `TOO_LATE` once the buffer has been 75% full](roomy-buffer-shuts-out-a-lagging-series.md) |
| | [After root's `dump --release` the node wouldn't start, and `inspect` said INTACT](roots-receipt-stops-a-node.md) |
| | [A data file that root has rescued is closed to its node](roots-rescue-shuts-the-node-out.md) |
| | [`rsync` passes over a step of new credentials, and clients are then refused](rsync-skips-a-step-of-the-credentials.md) |
| | [The rulings of open runs fill a small index](rulings-fill-a-small-index.md) |
| | [Orders on runs can wedge a full buffer](run-control-wedges-a-full-buffer.md) |
| | [After a partial salvage, a forgotten run's number can be opened anew](run-number-reused-after-a-salvage.md) |
| | [The constructor of Java's `RunSettings` took a full-after time of 30 s for never, and a retry window of 5 minutes for the default](run-settings-have-sentinels.md) |
| | [Closed runs take more of a node's file than they did](run-summaries-take-too-much-room.md) |
| | [With many open runs, a drained buffer stayed full](runs-heap-counts-as-disk.md) |
| | [The late readouts of many runs take every node's heap](runs-together-overdraw-the-index.md) |
| | [Salvage applies a stale delete, and a kept event is gone](salvage-applies-a-stale-delete.md) |
| | [Salvage can't keep what two survivors hold, if the newer can't fit both](salvage-cannot-join-two-survivors.md) |
| | [A final block ledger changes after a salvage, and doesn't say so](salvage-changes-a-final-ledger-unmarked.md) |
| | [Salvage chose an empty learner over a voter that had every fragment](salvage-chose-an-empty-learner.md) |
| | [Salvage discards the intact copy of a payload that has rotted at its heir](salvage-discards-the-intact-copy.md) |
| | [Salvage drops fragments that a running learner has](salvage-drops-a-learners-copies.md) |
| | [Salvage drops copies that a running node can't read just then](salvage-drops-copies-behind-a-read-error.md) |
| | [Salvage drops fragments that a running node holds](salvage-drops-what-a-running-node-holds.md) |
| | [A salvage of the controller can forget a run whose events survive](salvage-forgets-a-young-run.md) |
| | [A salvage gives no account of a run that its heir has not heard of](salvage-gives-no-account-of-runs-it-never-heard-of.md) |
| | [A salvage ends in doubt after 3 s, whatever its timeout](salvage-gives-up-before-its-timeout.md) |
| | [Salvage into a full heir leaves only advice that loses fragments](salvage-into-a-full-heir.md) |
| | [Salvage drops what a node holds that its heir can't hear](salvage-misses-a-holder-behind-a-cut.md) |
| | [The salvage command leaves out the gaps that lost events](salvage-omits-gaps.md) |
| | [Salvage picks a stale voter, and destroys events that a running learner holds](salvage-picks-a-stale-voter.md) |
| | [After very many claims, a salvage issues a token twice](salvage-repeats-tokens-of-a-long-count.md) |
| | [Salvage says to empty a survivor that it has said to stop](salvage-says-to-empty-a-survivor.md) |
| | [Salvage can skip its second choice, and advise giving data up](salvage-skips-its-second-choice.md) |
| | [Salvage stops waiting for a fetch, and ends in doubt](salvage-stops-waiting-in-doubt.md) |
| | [Salvage took running nodes of another release for gone](salvage-takes-another-release-for-gone.md) |
| | [Salvage undoes keeps and deletes that a full survivor knows of](salvage-undoes-a-full-survivors-verdicts.md) |
| | [After a salvage of the controller, closed blocks forgot their last events](salvaged-cluster-forgets-last-events.md) |
| | [A salvaged block's manifest is called complete](salvaged-manifest-is-complete.md) |
| | [One sample of large fragments runs the gateway out of heap](sample-exhausts-gateway.md) |
| | [A sample misses waiting events, and gives partly freed ones as complete](sample-is-not-the-newest-complete.md) |
| | [Nodes answer `SAVED` after their data was deleted under them](saved-into-a-deleted-file.md) |
| | [After a salvage, a saved put can be on one disk while other nodes stand by](saved-means-one-disk-after-a-salvage.md) |
| | [A second restart makes a forgotten copy pass for a late one again](second-restart-forgets-a-repair.md) |
| | [A second server on the same drives stops the first one's nodes](second-server-stops-live-nodes.md) |
| | [A second start damages a running node's file once `lock` has been removed](second-start-damages-a-running-node.md) |
| | [The unused ends of segments fill a buffer at a seventh of its capacity](segment-ends-fill-the-buffer.md) |
| | [Opening a segment for copies passes for fast growth](segment-for-copies-passes-for-growth.md) |
| | [Scans with a wide `WITH` exhaust a gateway's heap](selections-exhaust-a-gateway.md) |
| | [`evbuf server` counted a disk once for each mount](server-counts-one-disk-twice.md) |
| | [A replaced drive came back with the capacity from before a resize](server-forgets-a-resize.md) |
| | [`evbuf server` ended a node that wasn't its own](server-stops-a-containers-node.md) |
| | [The simulator blames a share for what the load before has left](share-blamed-for-a-remembered-warning.md) |
| | [`--full-after` gives events up in a share that has room](share-gives-events-up-early.md) |
| | [One node's failure destroyed the deleted file that another node of its process kept](shared-process-drops-a-deleted-file.md) |
| | [A seed's shares didn't fill in time for their check](shares-fill-too-slowly-for-their-check.md) |
| | [A `--move-only --ship` command that removes its file and then fails can lose it](ship-command-gets-the-only-copy.md) |
| | [One archiver runs several `--ship` commands at once](ship-commands-overlap.md) |
| | [`--move-only --ship` deletes the only copy of a file behind a link](ship-removes-the-only-copy.md) |
| | [A short break in the network fails claims that no handler saw](short-break-fails-claims.md) |
| | [One readout with a very short deadline paused every trigger](short-deadline-pauses-every-trigger.md) |
| | [Short leases run out while their replies queue on a slow link](short-leases-on-a-slow-link.md) |
| | [A node that was shut out forgets it at a restart, and saves puts](shut-out-node-forgets-it.md) |
| | [The warning about a shut-out node returns once its successor is taken away](shut-out-warning-returns-for-good.md) |
| | [Refused puts of a Java shutdown hook are missing from the summary](shutdown-hooks-refusals-are-not-counted.md) |
| | [A node that gets no data is replaced only if it shares a group with the controller](sick-node-far-from-the-controller.md) |
| | [Beside an unreadable fragment, a voter whose reads hang is never replaced](sick-voter-stalls-repair.md) |
| | [A sign of life ends the trial of a detour](sign-of-life-ends-a-detour.md) |
| | [The busy signal stayed up beside a fill level of 84%](signal-held-under-85-percent.md) |
| | [SIGTERM hides that an archiver's mover left files](sigterm-hides-a-failing-mover.md) |
| | [Terminating a freshly forked helper kills the readout, and a paused child outlives SIGTERM](sigterm-of-a-helper-kills-the-readout.md) |
| | [A child whose SIGTERM raises `KeyboardInterrupt` lost its writer's fragments](sigterm-taken-for-ctrl-c.md) |
| | [A frozen gateway hid the busy signal until puts were refused](silent-gateway-outlasts-the-signals-lead.md) |
| | [The status and salvage get no map when most nodes are silent](silent-nodes-hide-the-map.md) |
| | [Old nodes take puts again when a seed of the new cluster falls silent](silent-seed-of-a-new-cluster.md) |
| | [Silent seeds used up leases](silent-seeds-eat-leases.md) |
| | [A silent readout paused every trigger, though its run had a share or was closed](silent-share-pauses-other-runs.md) |
| | [The simulator's operator leaves a disk whose replica of a forked group can't be read](simulated-operator-leaves-an-unreadable-disk.md) |
| | [The simulated operator overlooks a wait that the status names](simulated-operator-overlooks-a-wait.md) |
| | [The simulator's operator ended a trial when it read a disk that had no intact superblock](simulated-operator-reads-a-disk-without-superblocks.md) |
| | [Events that one readout skipped throttle a full buffer's drain](skipped-events-throttle-the-drain.md) |
| | [After a salvage, a slot may refuse all its new events with no busy signal](slot-without-judges-loses-events-unsignalled.md) |
| | [One dead sector that is slow to fail stops every group of its node](slow-dead-sector.md) |
| | [One slow disk stops all puts in a buffer that is a quarter full](slow-disk-stops-all-puts.md) |
| | [One hung drive keeps a server from restarting its other drives' nodes](slow-drive-blocks-the-server.md) |
| | [A readout's slow link never raised the busy signal](slow-link-raises-no-signal.md) |
| | [Nodes that are all slow resign in turn](slow-nodes-resign-in-turn.md) |
| | [An owner with a slow uplink resigns again and again if only it can be elected](slow-owner-resigns-in-vain.md) |
| | [One readout's slow link counted as every node's load, and starved the farm](slow-readout-starves-the-farm.md) |
| | [Events are given up as abandoned while their readout still sends them](slow-resends-count-as-abandoned.md) |
| | [A readout that tried every 20 s kept a full buffer from giving anything up](slow-resends-stop-the-last-resort.md) |
| | [In an overload, writers gave fragments up though every group had an owner](slow-ruling-passes-for-a-stopped-group.md) |
| | [A node with a slow uplink kept its groups while another member was dead or cut off](slow-uplink-keeps-groups-beside-a-dead-node.md) |
| | [A node with a slow uplink can't hand its groups over](slow-uplink-keeps-groups.md) |
| | [Small built events hide a clog from the last resort](small-built-events-hide-a-clog.md) |
| | [Small fragments put a gateway into back-to-back full collections](small-fragments-exhaust-gateway.md) |
| | [One small reply lets filters' claims pile up on a slow link](small-reply-opens-the-claim-window.md) |
| | [After a machine's snapshot is restored, the intact holder is overwritten unnoticed](snapshot-overwrites-the-intact-holder.md) |
| | [A source that holds an event never hears a final refusal](source-misses-a-final-refusal.md) |
| | [A source gives out more events than it has slots, and crashes](source-outgrows-its-slots.md) |
| | [A source with a longest hold of 0 never gives an event](source-without-a-hold-gives-nothing.md) |
| | [A span's ledger fails for a group that has no share of it](span-ledger-needs-other-groups.md) |
| | [A span whose last numbers were skipped was never finished through its end](span-ledger-stops-short.md) |
| | [A kept span misses the events that an archiver holds](span-misses-events-that-an-archiver-holds.md) |
| | [New events get `TOO_LATE` in an empty buffer](span-shuts-out-a-resting-series.md) |
| | [Archiving small blocks under many kept spans fills the buffer](span-streams-fill-the-tallies.md) |
| | [An action with an old token waits for another claim's keep, and gets `FULL`](stale-delete-waits-for-a-keep.md) |
| | [A node refused puts for a moment, with an eighth of its room left](stale-survey-refuses-puts.md) |
| | [With the defaults, C++ and Python loops never lengthen their lease after a stall](stall-forgotten-with-its-loop.md) |
| | [Many senders that stopped inside large batches held other batches up](stalled-batches-hold-others-up.md) |
| | [An archiver with the manual's heap runs out of memory while its disk stalls](stalled-disk-exhausts-the-archiver.md) |
| | [With credentials, a path that loses large packets gets no detour in time](stalled-key-exchange-delays-the-detour.md) |
| | [A stalled reader of the log turns one node's crash into a stop of all groups](stalled-log-freezes-nodes.md) |
| | [A stalled log stops shipping](stalled-log-stops-shipping.md) |
| | [With a stalled log, the libraries don't reconnect](stalled-log-stops-the-libraries.md) |
| | [An owner whose disk stalls on reads keeps its groups](stalled-reads-keep-groups.md) |
| | [An obedient trigger had puts refused after the disks or a gateway had stalled](stalls-outrun-the-signal.md) |
| | [A stand-in gave up for good after 32,768 far-apart events](stand-in-gives-up-at-its-cap.md) |
| | [A new node at a witness's address ended the wait for it](stand-in-speaks-for-a-witness.md) |
| | [`cluster start` and `cluster stop` miss running nodes](start-and-stop-miss-nodes.md) |
| | [A start deletes the markers of nodes in other containers](start-deletes-other-containers-markers.md) |
| | [Starting a recovered disk after a salvage can destroy its events](starting-a-recovered-disk-destroys-its-events.md) |
| | [A starved benchmark calls finished events unfinished](starved-benchmark-calls-events-unfinished.md) |
| | [On starved nodes, a put into a full buffer may end in doubt](starved-full-buffer-answers-unknown.md) |
| | [A starved machine's readouts didn't recover in a large cluster](starved-readout-does-not-recover.md) |
| | [A group's state never arrives over a slow link](state-never-crosses-a-slow-link.md) |
| | [The status briefly blames the workers when a disk stalls](status-blames-workers-for-a-disk-stall.md) |
| | [The status advises leaving out a live readout that resends rarely](status-gives-up-a-slow-resender.md) |
| | [The status doesn't name the node that a stopped group awaits](status-hides-an-awaited-node.md) |
| | [The status didn't say that a client of a later salvage had stopped a node](status-hides-that-a-client-stopped-a-node.md) |
| | [The status ignored stages, streams, holds and shares](status-ignores-stages-holds-and-shares.md) |
| | [The status said idle or flowing while puts were lost](status-is-calm-while-puts-are-lost.md) |
| | [After a salvage that was cut short, the status says to bring nodes back that are up](status-misleads-on-an-unfinished-salvage.md) |
| | [The status doesn't name a worker that fails under a tenth of the claims](status-misses-a-small-hoarder.md) |
| | [The status misses unsaved puts while the controller is down](status-misses-lost-puts-without-a-controller.md) |
| | [The status doesn't name a cut link](status-omits-a-cut-link.md) |
| | [The status omits a declared-lost node that has the only copies](status-omits-a-lost-node-with-the-only-copies.md) |
| | [The status named no cause when `--claim-after` filled the buffer](status-omits-claim-after.md) |
| | [No finding told of the events that `--full-after` gave up](status-omits-full-after.md) |
| | [The status said to filter an empty buffer that a retry window had filled](status-omits-the-retry-window.md) |
| | [A large cluster's status outgrows a frame](status-outgrows-a-frame.md) |
| | [While a group's stand-in and referee were both stopped, writers' other fragments waited a second](stopped-judges-delay-healthy-groups.md) |
| | [A stopped mover hid the file that it was shipping](stopped-mover-hides-a-file.md) |
| | [A stopped stand-in failed ledgers and marks of events that healthy groups held](stopped-stand-in-hides-a-home.md) |
| | [A stopped stand-in failed the ledger or mark of an open run's span that had ranges which had not begun](stopped-stand-in-hides-unbegun-ranges.md) |
| | [A stopped C++ or Python worker waits out its whole timeout](stopped-worker-waits-out-its-timeout.md) |
| | [Events with wild numbers kept a clogged run from being given up](strays-stop-the-last-resort.md) |
| | [A follower that takes nothing stays chosen beside a slow spare](stuck-follower-stays-chosen.md) |
| | [An owner that could commit nothing hid the node that its group awaited](stuck-owner-hides-the-awaited-node.md) |
| | [A few puts that were resent to a stopped group paused the trigger on an empty buffer](stuck-puts-pause-an-empty-buffer.md) |
| | [One run's untaken results stop another run's drain](stuck-results-stop-other-runs.md) |
| | [A run's summary counted no refusals while 16 lower runs had some](summary-misses-a-high-runs-refusals.md) |
| | [A run's summary has no trace of a whole outage](summary-misses-a-whole-outage.md) |
| | [A run's summary misses an outage of most nodes if the controller's own nodes outlive it](summary-misses-an-outage-that-spares-the-controller.md) |
| | [A run's summary omits the time without a majority](summary-omits-a-lost-majority.md) |
| | [A run's summary counts no CONFLICT or FINISHED](summary-omits-refused-puts.md) |
| | [A group in a swap stays stopped beside two half-dead voters and a rebooted one](swap-beside-two-sick-nodes.md) |
| | [A take-back that ended in `UNKNOWN` acted long after its deadline](take-back-acts-after-its-deadline.md) |
| | [A new owner never commits, because a follower that it needs is a spare](take-over-stalls-behind-a-spare.md) |
| | [`EV.TELL` acts with the loop's role, not the sender's](tell-acts-with-the-loops-role.md) |
| | [A summary counts more refusals than readouts heard, after a SIGTERM in a flood](terminated-gateway-counts-unanswered-refusals.md) |
| | [A gateway's SIGTERM drops its last refusal counts](terminated-gateway-drops-counts.md) |
| | [A test of the C++ writer's endings failed now and then](test-put-throws-its-own-loss.md) |
| | [A step of the clocks before a restart ends a zone's time out early, and inflates a run's stopped time](time-of-day-matters.md) |
| | [Timeouts ran out while a returning node refused every call](timers-run-while-a-node-asks.md) |
| | [C++ can't dial with TLS from a global's destructor](tls-in-a-globals-destructor.md) |
| | [A passing read error beside a torn write shuts an intact disk out](torn-batch-shuts-a-disk-out.md) |
| | [A close in a signal handler lost the buffer if the writer's thread needed a lock of the interrupted code](try-close-needs-the-allocator.md) |
| | [Two archivers ship one manifest at once, and spoil it](two-archivers-ship-one-manifest.md) |
| | [Two cut-off clients made a healthy node of an idle cluster give up its groups](two-clients-unseat-an-idle-node.md) |
| | [Two copies of the Python library lose a child's last fragments](two-copies-of-the-python-library.md) |
| | [In five or six zones, two dead nodes can stop all repair and every order](two-dead-nodes-stop-the-controller.md) |
| | [After a machine was restored with its memory, some second histories overwrote the first unnoticed](two-histories-go-unnoticed.md) |
| | [Two shipping movers in one folder lost a file](two-movers-spoil-a-shipped-file.md) |
| | [In a full buffer, runs whose results nobody took could stop another](two-stuck-runs-stop-a-third.md) |
| | [The simulator's runs filled its smallest index by themselves](types-fill-the-smallest-index.md) |
| | [An uncaught `Lost` makes a C++ readout drop its whole buffer](uncaught-loss-drops-buffer.md) |
| | [An uncaught `Lost` in C++ hangs, and still drops the buffer](uncaught-loss-holds-a-lock.md) |
| | [A salvaged group refuses puts, and nothing says why](uncopied-heir-refuses-puts-unexplained.md) |
| | [The status doesn't miss a stopped node whose drain was undone](undone-node-is-never-missed.md) |
| | [A unit's stop deletes what it saved in /tmp or /var/tmp](units-delete-their-private-tmp.md) |
| | [A put of an unknown subdetector threw in a full group under repair](unknown-subdetector-in-a-full-group.md) |
| | [Puts that a gateway refuses unread are missing from the run's summary](unread-puts-are-not-counted.md) |
| | [One fragment with no intact copy blocks every rolling restart](unreadable-fragment-blocks-restarts.md) |
| | [One unreadable fragment keeps two votes in one zone](unreadable-fragment-doubles-a-zone.md) |
| | [Beside an unreadable fragment, a restored disk never rejoins](unreadable-fragment-keeps-a-disk-out.md) |
| | [A fragment that is found unreadable during a swap stalls its group's repair](unreadable-fragment-stalls-a-swap.md) |
| | [An event above 20 MiB that can't be read holds an archiver's files up once](unreadable-giant-delays-files.md) |
| | [A node with a damaged disk forgot that it was shut out](untrusted-disk-forgets-that-it-was-shut-out.md) |
| | [An untrusted disk is emptied though it has the only copy](untrusted-disk-is-emptied-unread.md) |
| | [Settings that a run doesn't use take room in every replica](unused-settings-take-room.md) |
| | [An upload outlives its mover, and removes what the next mover has stored](upload-outlives-its-mover.md) |
| | [A mover takes a file that has vanished for moved](vanished-files-count-as-moved.md) |
| | [A marked volume inside an archive was not missed unless it had a run's or stream's name](volume-of-another-name-is-not-missed.md) |
| | [A volume that goes and returns during one file hides that file](volume-that-goes-and-returns.md) |
| | [An archiver writes beneath an unmounted volume that nothing on its machine lists](volume-that-nothing-lists.md) |
| | [`cluster wait SERVER` waits for a node that was drained and stopped](wait-awaits-a-drained-node.md) |
| | [`cluster wait SERVER` waited for a node that was declared lost](wait-awaits-a-lost-node.md) |
| | [`cluster wait SERVER` returned before all the server's nodes had joined](wait-ends-before-a-server-has-joined.md) |
| | [`cluster wait` returned before the late copies were on disk](wait-ends-before-copies-are-saved.md) |
| | [The benchmark, the audit and a test could wait for a stranger's process](wait-for-a-reused-process-id.md) |
| | [On a busy machine, `cluster wait` missed a late copy](wait-misses-a-late-copy.md) |
| | [A burst of batches stops a gateway's puts for good](waiting-batches-stop-a-gateway.md) |
| | [Empty seeds don't rejoin while the controller waits for a dead node](waiting-controller-invites-no-seed.md) |
| | [A leave-out or `--full-after` waits for events that nobody takes](waits-count-on-untaken-events.md) |
| | [New events used up the room that was kept for completing others](whole-events-use-up-the-last-room.md) |
| | [Nodes that return after a salvage confirm puts that the cluster never gets](woken-nodes-save-puts-after-a-salvage.md) |
| | [A worker that knows only nodes that serve nothing never finds the others](worker-keeps-a-stale-map.md) |
| | [A worker's `ledger(run)` is denied in C++ and Python](workers-ledger-is-denied.md) |
| | [In a full buffer, workers yielded to puts that were refused](workers-yield-to-refused-puts.md) |
| | [`faulthandler.register` can't be pickled after a child's first writer](wrapped-functions-cannot-be-pickled.md) |
| | [A Python writer closes itself in a child that a daemon thread forked](writer-closes-itself-in-pool-child.md) |
| | [A C++ writer that is made during the exit loses fragments in silence](writer-made-during-exit.md) |
| | [C++ and Python writers redial a gateway that has only stopped reading](writer-redials-a-gateway-that-stops-reading.md) |
| | [A writer that died together with its gateway was not listed as unclosed](writer-that-dies-with-its-gateway.md) |
| | [Of two dead readouts, the status may call the wrong one replaced](wrong-readout-is-called-replaced.md) |
| | [A group that has just been laid out can stop after a reboot, with a minority dead](young-group-stops-after-a-reboot.md) |
| | [Undoing a zone's drain brings back, as down, every node that was ever drained out of it](zone-undo-revives-retired-nodes.md) |
