# The journal

One entry for each key decision or notable bug: the problem, the options with their numbers, the choice, and the wrong
guesses. Figures here are those of their time. [The manual](../README.md#pages) describes the product as it is.

## Start here

These ten decisions shaped the rest. Read them in this order, after [the architecture](../docs/architecture.md).

| | Question | Answer |
|---|---|---|
| 1 | [Who may act on a range, or on an event?](ownership-and-leases.md) | The Raft leader owns the range, and a claim is an entry in its log |
| 2 | [How do rising keys avoid one hot node?](range-placement.md) | Small ranges are dealt to the groups in advance |
| 3 | [Where do payloads live?](storage.md) | In the log itself, in one file |
| 4 | [Must all three copies be sent at once?](late-copies.md) | No: most events are gone before the third is needed |
| 5 | [How do 2,000 workers find the oldest events?](claim-routing.md) | Each waits at a few nodes, which wake it |
| 6 | [How does a lease outlive its owner?](log-time.md) | Time is kept in the log |
| 7 | [What if a disk forgets what it synced?](restart-wait.md) | A restarted replica first compares logs |
| 8 | [What happens when puts come too fast?](admission.md) | They wait in the clients until [a node can save them](intake.md), and then whole events are shed |
| 9 | [What about the slowest of 500 machines?](slow-nodes.md) | It gets no new ranges, and [hands over only if it is unfit](ownership-stays-put.md) |
| 10 | [How do we know that the answers are right?](simulator.md) | The real code runs under seeded faults, judged by what clients see |

Older entries use some older words. Their *deck* is a run's list of groups, and a *seat* is a slot in it. A *beat* is a linger,
a disk's *mark* is its sequence, and to *rest* is to quiesce. [Terms](../docs/terms.md) has today's.

[The bugs found in and after 0.6.0](bugs/README.md) have an index of their own, and [the fault tests that changed with them](changed-fault-tests.md) a list, as have [those of 0.17.0](changed-fault-tests-0.17.md). [Loosened tests](loosened-tests.md) were traced and restored. [What the fixes cost](cost-of-the-fixes.md) is timed together. All other entries follow, by subject.

## Design

- [Lost nodes, and zones that are out](absences.md): ending a wait by order, and maintenance without repair.
- [Access control](access-control.md): the first design, a shared-key challenge inside optional TLS.
- [A cheap message](cheap-messages.md): a generated codec, epoll, and how little else there was to gain.
- [How workers find events](claim-routing.md): parked watches against two random choices, and order in a backlog.
- [What an event costs a node](cost-of-an-event.md): wake-ups more than bytes, TLS records, huge pages, and the end of the generated codec.
- [Discarding a run](discarding-a-run.md): one entry, and then short steps.
- [A damaged tail or a torn one](durable-position.md): the synced position in the superblocks, why there are three, and what it costs.
- [A sync counts only if a restart would find the file](file-in-place.md): data that is deleted or replaced under a node.
- [Bounding the numbers of finished events](finished-spans.md): spans that shut out as little as they can.
- [One verdict on each node](fitness.md): what a node can get, and one policy for ownership.
- [A node's fixed cost](fixed-cost.md): heartbeats, turns, small claims, and what grows from 60 nodes to 500.
- [The controller restores forgotten runs from the groups](forgotten-runs.md): a map that is older than the events.
- [A full buffer gives nothing up](full-buffer.md): offers and grants in place of the last resort, and who else gets the room.
- [Keeping the index within the heap](index-memory.md): repairs that wait for room, retired runs, and a replica that returns full.
- [A leave-out waits for live readouts](leave-out-wait.md): one dead readout of ten, and what the other nine lost.
- [The libraries' rates](library-rates.md): what the gateway's loop cost Python, and what won it back.
- [One budget for a node's memory](memory-budget.md): reserves and dynamic thresholds, the resident heap, and the time of a restart.
- [How links hold memory](link-buffers.md): room for large frames, and the choice of allocator.
- [Time in the log](log-time.md): leases and ages that outlive their owner.
- [One worker loop, and leases through faults](loop-promises.md): what a loop holds, whom it suspects, and what an owner waits for.
- [Mutual TLS](mutual-tls.md): what replaced it, a key for each host, and the cost of a handshake.
- [Ownership, replica groups and leases](ownership-and-leases.md): why our own Raft, and why claims are log entries.
- [Placing ranges and groups](range-placement.md): dealing rising keys so that no node is hot.
- [Ranges by the size of events](ranges-by-size.md): widths that earlier runs teach.
- [Releases, suspects and quarantine](releases-and-suspects.md): telling a bad event from a bad worker.
- [Replacing credentials](replacing-credentials.md): two sets in a file, and three steps with no restart.
- [Replicas by room](replicas-by-room.md): placement on unequal nodes.
- [A restarted replica waits for its witnesses](restart-wait.md): rolled-back disks, and nodes that boot late.
- [A floor under the retry window](retry-window.md): 15 s at any load, and a last resort that no claim switches off.
- [Rulings](rulings.md): when to ask, who yields, and what it costs.
- [A salvage changes the members, and discards nothing](salvage.md): learners, replicas that are set aside, and an account of what may be gone.
- [Sparing an unfit node](sparing-unfit-nodes.md): which copies can wait, and for how long.
- [A second group for each slot](stand-ins.md): judges, guest events and clients.
- [Counting stopped groups](stopped-groups.md): a busy signal that needs no controller and no put.
- [Storage](storage.md): one file, whose log is the value store, with checkpoints inside it.
- [Taking away what isn't needed](taking-away.md): Raft's three interfaces, typed replicas, and where removed programs and workloads are.
- [Less code](less-code.md): link paces, news among nodes, and why the log queue stays.
- [Cut links](cut-links.md): a group goes to the member that reaches the others.
- [Room for results](room-for-results.md): backlogs, reserves, and runs that share workers.
- [What frees a copy](what-frees-a-copy.md): the proof behind each removal in a node.
- [A fence after a salvage](salvage-fence.md): lineages, and the nodes that they shut out.
- [Telling histories apart](telling-histories-apart.md): digests and roll calls.
- [Keeping the puts that a replica drops](dropped-puts.md): also the echo, and why a replica is not set aside where roll calls can't tell.
- [Trigger types](trigger-types.md): where a put has its type, an event's cells, and a queue for each type.
- [A source](source.md): the worker loop without handlers, and how long an event may wait for `next`.
- [Ending a run or block at an event](ending-at-an-event.md): who times the wait, and why it is never cut short.
- [Names and labels](names-and-labels.md): where they are kept, and a file that can't be misread.
- [Telling a repeat from a conflict](fingerprints.md): keyed fingerprints, labels, and the layouts of a put's row and an event's record.
- [Levels](levels.md): one number for wire, disk and rules.
- [Rolling upgrades](rolling-upgrades.md): digests, the order to restart, golden bytes and the Debian package.
- [A run's identity](run-identity.md): telling two runs of one number apart.
- [Elections and handovers on slow disks](slow-syncs.md): timeouts that allow for syncs.
- [A worker loop](worker-loop.md): claims and verdicts that share rounds.

## Speed and scale

- [The intake](intake.md): a node takes only what it can save.
- [Shedding](shedding.md): by what a node is owed, and why it holds back late.
- [Why an overload levelled off so low](packets-are-the-limit.md): packets, the width of a range, and the runs on 15 and 30 machines.
- [What a starved node spent its time on](signs-of-life.md): signs of life, a turn's slices and a client's sweeps.
- [The large run](the-large-run.md): rising rates on 60 and 360 nodes, beside a bare pipeline.
- [The targets of flow control on one host](one-host-targets.md): an overload levels off at about half of the capacity; every run, and the cost at low rates.
- [Needless calls](needless-calls.md): the roll call of readouts, and questions to a slow node.
- [Fewer packets](fewer-packets.md): what an event's packets are, wider ranges, and the pace from neighbours.
- [What a put, a fragment and a byte cost a node](put-path.md): quicker fingerprints, joined puts, and the copies that were not worth removing.
- [A Unix socket without TLS, and reads that don't take turns](local-gateway-links.md): what a local gateway's links cost.
- [Work follows speed](work-follows-speed.md): how stand-ins share ranges out, and the designs that lost.
- [The ladder](ladder.md): who yields to whom on a busy node.
- [Ownership stays where it was planned](ownership-stays-put.md): the end of loans, weights and rests.
- [A group with a dead member and a starved one](crawling-member.md): going on at the starved one's pace.
- [Where the time goes](where-the-time-goes.md): what a run's machines spend it on.
- [One admission, with credit](admission.md): why an overload finished nothing, and how the window and the credit were sized.
- [Balancing by open runs](balance-by-open-runs.md): tiers of groups, and the first follower.
- [The busy signal](busy-signal.md): gossip with a count of hops, and refusals that clients report.
- [Changing members under load](changing-members.md): commits that wait for a lagging voter, and when a damaged disk may be emptied.
- [Checkpoints that don't stop the loop](checkpoints.md): cut at once, write afterwards, and close a run in steps.
- [States in slices](states-in-slices.md): one instant sent and installed over many turns, while both replicas go on.
- [Running totals](running-totals.md): counting only the segments and runs that have changed, and what still grows.
- [Claiming ahead](claiming-ahead.md): keeping slots busy in a backlog.
- [Direct against buffered I/O](direct-io.md): what each costs in CPU and in rate.
- [Far-apart event numbers](event-spacing.md): measuring their spacing, and disk format 4.
- [What each step of a failover gains](failover-steps.md): each change turned off in turn, in a model.
- [The failure timeout](failure-timeout.md): stalls against false elections.
- [Five hundred nodes](five-hundred-nodes.md): the first whole run, three causes of its slow puts, and an overwhelmed owner.
- [Each rule of flow control, turned off](flow-rules.md): what 88 switches showed in a model, and the seven rules that went.
- [What a readout pays for the gateway](gateway-cost.md): copies, threads and a Unix socket.
- [Groups per node](groups-per-node.md): why a node owns eight.
- [Bytes leave the deciding loop](io-threads.md): I/O threads, and a native hash.
- [Tuning Kafka and Valkey](kafka-and-valkey.md): the settings of the comparison.
- [A lasting overload](lasting-overload.md): readouts that ran ahead, workers behind a wide window, and each rule turned off in turn.
- [Late compiles](late-compiles.md): why a small machine stops optimising after its warm-up.
- [Sending the last copy late](late-copies.md): a third less disk, and a longer failover.
- [Following the map by its edits](map-edits.md): opening runs, and the controller's cost.
- [Measurements before late copies](measurements-before-0.5.md): each round beside Kafka and Valkey, and the large backlog.
- [The speed targets that were missed](missed-speed-targets.md): the profile, and what would close each gap.
- [Speed on one machine](one-machine-speed.md): the disk as the limit, and a slow disk that hid itself.
- [All of the Ring on one machine](one-machine.md): the full numbers at a hundredth of the rate, and a connection storm that never ended.
- [One measure of load](one-measure-of-load.md): how long payloads wait decides followers, owners and what workers get.
- [An overload that levels off](overload-levels-off.md): in the model, and not yet on real nodes.
- [Pacing a client's first links](pacing-first-links.md): readouts that skip `prepare`.
- [Pacing an owner's rounds](pacing.md): a shared beat, and a second thread for followers.
- [Range width and linger](range-width-and-linger.md): fewer messages against longer waits.
- [Reading a backlog, and reusing the file](reading-a-backlog.md): two ways to waste a disk, and what a drain costs.
- [Relieving an overwhelmed owner](relief.md): why workers yield for longer on a saturated node, and trials of rules for followers and handovers.
- [A restart of all nodes](restart-of-all.md): handshakes made twice, needless questions, and a record of classes.
- [Results on separate machines, for 0.5.0](scale-results-0.5.md): from 60 nodes to 500, and power cuts.
- [Scale on separate machines](scale.md): what clusters of real nodes showed up to 0.4.0, with [its results](scale-results-0.4.md).
- [The stall every six seconds](seats.md): a returning node's groups were neighbours in the deck.
- [Pings of the seeds](seed-pings.md): fewer, and on one beat.
- [What a server of 0.11.0 carries](server-speed-0.11.md): beside 0.9.1 and Kafka.
- [What a delete costs](sharing-rounds.md): a sixth of the CPU could be saved, but not safely.
- [Measurements of single parts](single-parts.md): calls, claims, the gateway, an archiver and TLS.
- [A slow node](slow-nodes.md): lending groups, and two other ways to spare a small machine.
- [Small fragments](small-fragments.md): the cost of a row.
- [From 60 two-core nodes to 500](small-machines.md): what each step showed, and what to try next.
- [Batching when event numbers are sparse](sparse-event-numbers.md): Nagle's rule for small batches, and lists for finished events.
- [A node that holds ten minutes](the-big-node.md): memory, pauses, restart time and idle cost.
- [The full load on 340 and 400 nodes](full-size.md): a collapse, a shorter rest, and a starved readout.
- [Ranges leave a busy owner](busy-owners.md): comparing waits, herding, and forecasts for readouts.
- [What a server of 0.13.0 carries](server-speed-0.13.md): several nodes to a server, beside Kafka.
- [What grows with a cluster's size](costs-of-size.md): questions, sweeps and offers.
- [Thirty machines near their limit](near-the-limit.md): three changes, on hosts that steal time.
- [A saturated node's standing credit](standing-credit.md): withdrawing it helps on one host only.
- [Log copies off the loop](deferred-copies.md): and the larger young generation that won instead.
- [Where the clients' time goes](cost-of-the-load.md): four savings within the noise.
- [Repairs that wait for room](repair-waits-for-room.md): a trial that lost.
- [Verdicts through each language](verdict-rates.md): passes, partial keeps and blocks.
- [What a server of 0.12.0 carries](server-speed-0.12.md): beside 0.9.1, Kafka and the first version.
- Figures before 0.12.0: [on one machine](figures-before-0.12.md), and [on many](scale-results-0.6-to-0.11.md).
- [How the work for 0.12.0 came together](unfinished-0.12.md): a merge that failed, and what was left out.
- [Relief and stand-ins on 30 machines](thirty-starved-machines.md): every run.
- [An owner that clients can't reach](unreachable-owner.md): followers count complaints, and the owner decides.
- [The urgent thing first](urgent-first.md): short turns, and a failover in fewer steps.
- [The slowest single calls](wide-scans.md): wide scans, and closing a run.

## Checking

- [Four tests that failed once](frozen-tests.md): a frozen client, not slow disks.
- [What the code assumes of its libraries](assumptions.md): read against their sources, with four mismatches.
- [What a seed costs](cost-of-a-seed.md): a flat profile, and why sweeps need one JVM.
- [The independent audit](audit.md): real processes under faults, and the soaks.
- [What a share of the benchmark records](benchmark-records.md): checking 24 million events from 60 MB.
- [Counting slow puts by their cause](causes-of-slow-puts.md): making one run tell everything.
- [Telling one cluster from the next](cluster-identity.md): an id in each call, and 40 bits of it in each token.
- [A controller on one disk](forming.md): a new cluster was ready too soon.
- Tests of 0.10.0 on real processes: [the full buffer](full-buffer-test.md), [salvage](salvage-test.md) and [the smaller fixes](tests-of-0.10.md).
- [Fuzzing](fuzzing.md): what the fuzzers can and can't see.
- [The load generator's limit](load-limit.md): why it hung, and what it carries.
- [Measuring a collapse, and where the time goes](measuring-where-time-goes.md): events saved whole, waste, capacity in a closed loop, and ending a failed run.
- [The long checks before 0.5.0](long-checks.md): what 100,000 seeds and a soak covered.
- [Checking the promises of 0.5.0](promises-before-release.md): fresh seeds, what the audit leaves out, and two findings.
- [Checking the promises of 0.9.0](promises-of-0.9.md): an independent record of 3.9 million calls, and two stalls.
- [Quick tests, and modules side by side](quick-tests.md): tags, shared ports, and a planted bug's last catching seed.
- [A review at real sizes](review.md): small calls that cost much memory.
- [The simulator's blind spots](simulator-blind-spots.md): why 100,000 seeds missed losses and stalls, and what finds them now.
- [Bugs that the simulator found](simulator-bugs.md): each with its seed, cause and fix.
- [The simulator](simulator.md): how it judges, and how it plants bugs.
- [An independent test of stand-ins](stand-ins-test.md): what held, and four finds.
- [How long the tests take](test-time.md): short-lived JVMs, and the compiler that they don't need.

## Around the buffer

- [An output folder's volume](absent-volumes.md): telling a mount from the folder beneath it.
- [A bare order is as old as its connection](age-of-a-bare-order.md): stock Redis clients' late orders.
- [Archivers have their own role](archivers-role.md): each action says which queue it may touch.
- [Archive files](archive-files.md): flat tables, and why we write HDF5 ourselves.
- [Claims by run, and the ledger of a span](bookkeeping.md): a queue for each run, and counts from what is kept anyway.
- [Logs come from comparing snapshots](change-log.md): each change once, at any cluster size.
- [What the control room is told](control-room.md): the loss first, one row for an episode, and four wrong causes.
- [A dump is an archive](dumping-a-node.md): a stopped node, read one group at a time.
- What a farm does next: [stages, holds and spans](stages.md), [shares and head starts](shares-and-head-starts.md), [partial keeps](partial-keeps.md), and [blocks](blocks.md).
- [Resizing a node](resizing-a-node.md): growing its file in place.
- [The farm](farm.md): agents and a coordinator run a workload on separate machines.
- [One large run that tells everything](one-large-run.md): a bare pipeline as the yardstick, and rising steps that end when they fail.
- [Where a filter's result is kept](filter-results.md): in the index, with a reserve for a full buffer.
- [The libraries' sockets and writer](gateway-libraries.md): why each owns its socket.
- [The gateway's memory](gateway-memory.md): one count, and events in pages.
- [How the gateway runs a pipeline](gateway-pipelines.md): neighbours of one kind at once.
- [Large servers](large-servers.md): one command for a machine's nodes.
- [A node for each core](a-node-a-core.md): four to a process, and 1.6 times Kafka on the same cores.
- [The launcher](launcher.md): when it rebuilds, and how fast it starts.
- [Partial ledgers](partial-ledgers.md): what the other groups know.
- [Readouts have names](readout-names.md): named in each message, and added up by whoever asks.
- [A batch takes the room for its keys first](room-for-keys.md): a flood waits, where it was refused unread.
- [Archiving by stream, and replay](selecting-and-replaying.md): finding a rare stream without a list for each.
- [One set of rules for the simulator and the benchmark](shared-rules.md): what they share, and what stays apart.
- [The status takes its rates from whole seconds](status-rates.md): why 50 events/s read as 21 to 74.
- [Small fragments: the heaviest readout falls behind](heavy-readout.md): the stock workloads, a regression of `small`, and three trials that failed.
- [The warm-up starved its compilers](starved-compilers.md): a third of a small node's CPU in its first minutes, and where the rest goes.
- [Warming up](warm-up.md): a temporary cluster in each new process, against C1 alone.
- [What a writer does in an outage, and among threads](writer-promises.md): fragments without an owner go back to it.
- [How a writer ends](writers-endings.md): ordinary endings save, and the others are recorded.
