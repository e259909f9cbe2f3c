# The journal

One entry for each key decision or notable bug: the problem, the options with their numbers, the choice, and the wrong
guesses. Figures here are those of their time. So are rules: [the manual](../docs/README.md) and the code have today's.

## Start here

These ten decisions shaped the rest. Read them in this order, after [the architecture](../docs/architecture.md).

| | Question | Answer |
|---|---|---|
| 1 | [Who may act on a range, or on an event?](decisions/ownership-and-leases.md) | The Raft leader owns the range, and a claim is an entry in its log |
| 2 | [How do rising keys avoid one hot node?](decisions/range-placement.md) | Small ranges are dealt to the groups in advance |
| 3 | [Where do payloads live?](decisions/storage.md) | In the log itself, in one file |
| 4 | [Must all three copies be sent at once?](decisions/late-copies.md) | No: most events are gone before the third is needed |
| 5 | [How do 2,000 workers find the oldest events?](decisions/claim-routing.md) | Each waits at a few nodes, which wake it |
| 6 | [How does a lease outlive its owner?](decisions/log-time.md) | Time is kept in the log |
| 7 | [What if a disk forgets what it synced?](decisions/restart-wait.md) | A restarted replica first compares logs |
| 8 | [What happens when puts come too fast?](decisions/admission.md) | They wait in the clients until [a node can save them](decisions/intake.md), and then whole events are shed |
| 9 | [What about the slowest of 500 machines?](decisions/slow-nodes.md) | It gets no new ranges, and [hands over only if it is unfit](decisions/ownership-stays-put.md) |
| 10 | [How do we know that the answers are right?](decisions/simulator.md) | The real code runs under seeded faults, judged by what clients see |

Older entries use some older words. Their *deck* is a run's list of groups, and a *seat* is a slot in it. A *beat* is a linger,
a disk's *mark* is its sequence, and to *rest* is to quiesce. [The users' terms](../docs/terms.md) and [the code's](../server/terms.md) have today's.

| Folder | Holds |
|---|---|
| [Decisions](#decisions) | Why the system is built as it is, and the designs that lost |
| [Measurements](#measurements) | Runs, profiles and checks, with their methods |
| [Bugs](bugs/README.md) | Each bug found in and after 0.6.0, open or fixed, with an index of its own |

## Decisions

### Design

- [What a client's word can do](decisions/a-clients-word.md): what a faulty client can make a node do.
- [Seeing every flipped bit](decisions/checksums.md): a CRC beside the hash, and repeats that mend.
- [A screen before the codec](decisions/screening-calls.md): roles and bounds before a call is decoded.
- [Lost nodes, and zones that are out](decisions/absences.md): ending a wait by order, and maintenance without repair.
- [Access control](decisions/access-control.md): the first design, a shared-key challenge inside optional TLS.
- [A cheap message](decisions/cheap-messages.md): a generated codec, epoll, and how little else there was to gain.
- [How workers find events](decisions/claim-routing.md): parked watches against two random choices, and order in a backlog.
- [What an event costs a node](decisions/cost-of-an-event.md): wake-ups more than bytes, TLS records, huge pages, and the end of the generated codec.
- [Discarding a run](decisions/discarding-a-run.md): one entry, and then short steps.
- [A damaged tail or a torn one](decisions/durable-position.md): the synced position in the superblocks, why there are three, and what it costs.
- [A sync counts only if a restart would find the file](decisions/file-in-place.md): data that is deleted or replaced under a node.
- [Bounding the numbers of finished events](decisions/finished-spans.md): spans that shut out as little as they can.
- [One verdict on each node](decisions/fitness.md): what a node can get, and one policy for ownership.
- [A node's fixed cost](decisions/fixed-cost.md): heartbeats, turns, small claims, and what grows from 60 nodes to 500.
- [The controller restores forgotten runs from the groups](decisions/forgotten-runs.md): a map that is older than the events.
- [A full buffer gives nothing up](decisions/full-buffer.md): offers and grants in place of the last resort, and who else gets the room.
- [Keeping the index within the heap](decisions/index-memory.md): repairs that wait for room, retired runs, and a replica that returns full.
- [A leave-out waits for live readouts](decisions/leave-out-wait.md): one dead readout of ten, and what the other nine lost.
- [One budget for a node's memory](decisions/memory-budget.md): reserves and dynamic thresholds, the resident heap, and the time of a restart.
- [How links hold memory](decisions/link-buffers.md): room for large frames, and the choice of allocator.
- [Time in the log](decisions/log-time.md): leases and ages that outlive their owner.
- [One worker loop, and leases through faults](decisions/loop-promises.md): what a loop holds, whom it suspects, and what an owner waits for.
- [Mutual TLS](decisions/mutual-tls.md): what replaced it, a key for each host, and the cost of a handshake.
- [Ownership, replica groups and leases](decisions/ownership-and-leases.md): why our own Raft, and why claims are log entries.
- [Placing ranges and groups](decisions/range-placement.md): dealing rising keys so that no node is hot.
- [Ranges by the size of events](decisions/ranges-by-size.md): widths that earlier runs teach.
- [Releases, suspects and quarantine](decisions/releases-and-suspects.md): telling a bad event from a bad worker.
- [Replacing credentials](decisions/replacing-credentials.md): two sets in a file, and three steps with no restart.
- [Replicas by room](decisions/replicas-by-room.md): placement on unequal nodes.
- [A restarted replica waits for its witnesses](decisions/restart-wait.md): rolled-back disks, and nodes that boot late.
- [A floor under the retry window](decisions/retry-window.md): 15 s at any load, and a last resort that no claim switches off.
- [Rulings](decisions/rulings.md): when to ask, who yields, and what it costs.
- [A salvage changes the members, and discards nothing](decisions/salvage.md): learners, replicas that are set aside, and an account of what may be gone.
- [Sparing an unfit node](decisions/sparing-unfit-nodes.md): which copies can wait, and for how long.
- [A second group for each slot](decisions/stand-ins.md): judges, guest events and clients.
- [Counting stopped groups](decisions/stopped-groups.md): a busy signal that needs no controller and no put.
- [Storage](decisions/storage.md): one file, whose log is the value store, with checkpoints inside it.
- [Taking away what isn't needed](decisions/taking-away.md): Raft's three interfaces, typed replicas, and where removed programs and workloads are.
- [Less code](decisions/less-code.md): link paces, news among nodes, and why the log queue stays.
- [Fewer constants](decisions/fewer-rules.md): the 46 that went, why 558 stay, and the invariants on counts of bytes.
- [Cut links](decisions/cut-links.md): a group goes to the member that reaches the others.
- [Room for results](decisions/room-for-results.md): backlogs, reserves, and runs that share workers.
- [What frees a copy](decisions/what-frees-a-copy.md): the proof behind each removal in a node.
- [A fence after a salvage](decisions/salvage-fence.md): lineages, and the nodes that they shut out.
- [Telling histories apart](decisions/telling-histories-apart.md): digests and roll calls.
- [Keeping the puts that a replica drops](decisions/dropped-puts.md): also the echo, and why a replica is not set aside where roll calls can't tell.
- [Trigger types](decisions/trigger-types.md): where a put has its type, an event's cells, and a queue for each type.
- [A source](decisions/source.md): the worker loop without handlers, and how long an event may wait for `next`.
- [Ending a run or block at an event](decisions/ending-at-an-event.md): who times the wait, and why it is never cut short.
- [Names and labels](decisions/names-and-labels.md): where they are kept, and a file that can't be misread.
- [Telling a repeat from a conflict](decisions/fingerprints.md): keyed fingerprints, labels, and the layouts of a put's row and an event's record.
- [Levels](decisions/levels.md): one number for wire, disk and rules.
- [Rolling upgrades](decisions/rolling-upgrades.md): digests, the order to restart, golden bytes and the Debian package.
- [A run's identity](decisions/run-identity.md): telling two runs of one number apart.
- [Elections and handovers on slow disks](decisions/slow-syncs.md): timeouts that allow for syncs.
- [A worker loop](decisions/worker-loop.md): claims and verdicts that share rounds.

### Speed and flow control

- [The intake](decisions/intake.md): a node takes only what it can save.
- [Shedding](decisions/shedding.md): by what a node is owed, and why it holds back late.
- [Brakes that let go](decisions/brakes-let-go.md): a node's own load, and the two facts that set every brake.
- [Why an overload levelled off so low](decisions/packets-are-the-limit.md): packets, the width of a range, and the runs on 15 and 30 machines.
- [What a starved node spent its time on](decisions/signs-of-life.md): signs of life, a turn's slices and a client's sweeps.
- [Needless calls](decisions/needless-calls.md): the roll call of readouts, and questions to a slow node.
- [Fewer packets](decisions/fewer-packets.md): what an event's packets are, wider ranges, and the pace from neighbours.
- [What a put, a fragment and a byte cost a node](decisions/put-path.md): quicker fingerprints, joined puts, and the copies that were not worth removing.
- [What an event costs the clients](decisions/cost-of-a-client.md): the profiles of a readout and a worker, and slower sweeps that delayed a handover.
- [A Unix socket without TLS, and reads that don't take turns](decisions/local-gateway-links.md): what a local gateway's links cost.
- [Work follows speed](decisions/work-follows-speed.md): how stand-ins share ranges out, and the designs that lost.
- [The ladder](decisions/ladder.md): who yields to whom on a busy node.
- [Ownership stays where it was planned](decisions/ownership-stays-put.md): the end of loans, weights and rests.
- [A group with a dead member and a starved one](decisions/crawling-member.md): going on at the starved one's pace.
- [One admission, with credit](decisions/admission.md): why an overload finished nothing, and how the window and the credit were sized.
- [Balancing by open runs](decisions/balance-by-open-runs.md): tiers of groups, and the first follower.
- [The busy signal](decisions/busy-signal.md): gossip with a count of hops, and refusals that clients report.
- [Changing members under load](decisions/changing-members.md): commits that wait for a lagging voter, and when a damaged disk may be emptied.
- [Checkpoints that don't stop the loop](decisions/checkpoints.md): cut at once, write afterwards, and close a run in steps.
- [States in slices](decisions/states-in-slices.md): one instant sent and installed over many turns, while both replicas go on.
- [Running totals](decisions/running-totals.md): counting only the segments and runs that have changed, and what still grows.
- [Claiming ahead](decisions/claiming-ahead.md): keeping slots busy in a backlog.
- [Direct against buffered I/O](decisions/direct-io.md): what each costs in CPU and in rate.
- [Far-apart event numbers](decisions/event-spacing.md): measuring their spacing, and disk format 4.
- [The failure timeout](decisions/failure-timeout.md): stalls against false elections.
- [What a readout pays for the gateway](decisions/gateway-cost.md): copies, threads and a Unix socket.
- [Groups per node](decisions/groups-per-node.md): why a node owns eight.
- [Bytes leave the deciding loop](decisions/io-threads.md): I/O threads, and a native hash.
- [A lasting overload](decisions/lasting-overload.md): readouts that ran ahead, workers behind a wide window, and each rule turned off in turn.
- [Late compiles](decisions/late-compiles.md): why a small machine stops optimising after its warm-up.
- [Sending the last copy late](decisions/late-copies.md): a third less disk, and a longer failover.
- [Following the map by its edits](decisions/map-edits.md): opening runs, and the controller's cost.
- [One measure of load](decisions/one-measure-of-load.md): how long payloads wait decides followers, owners and what workers get.
- [An overload that levels off](decisions/overload-levels-off.md): in the model, and not yet on real nodes.
- [Pacing a client's first links](decisions/pacing-first-links.md): readouts that skip `prepare`.
- [Pacing an owner's rounds](decisions/pacing.md): a shared beat, and a second thread for followers.
- [Range width and linger](decisions/range-width-and-linger.md): fewer messages against longer waits.
- [Reading a backlog, and reusing the file](decisions/reading-a-backlog.md): two ways to waste a disk, and what a drain costs.
- [Relieving an overwhelmed owner](decisions/relief.md): why workers yield for longer on a saturated node, and trials of rules for followers and handovers.
- [A restart of all nodes](decisions/restart-of-all.md): handshakes made twice, needless questions, and a record of classes.
- [The stall every six seconds](decisions/seats.md): a returning node's groups were neighbours in the deck.
- [Pings of the seeds](decisions/seed-pings.md): fewer, and on one beat.
- [What a delete costs](decisions/sharing-rounds.md): a sixth of the CPU could be saved, but not safely.
- [A slow node](decisions/slow-nodes.md): lending groups, and two other ways to spare a small machine.
- [Small fragments](decisions/small-fragments.md): the cost of a row.
- [Batching when event numbers are sparse](decisions/sparse-event-numbers.md): Nagle's rule for small batches, and lists for finished events.
- [Ranges leave a busy owner](decisions/busy-owners.md): comparing waits, herding, and forecasts for readouts.
- [A saturated node's standing credit](decisions/standing-credit.md): withdrawing it helps on one host only.
- [Log copies off the loop](decisions/deferred-copies.md): and the larger young generation that won instead.
- [Repairs that wait for room](decisions/repair-waits-for-room.md): a trial that lost.
- [How the work for 0.12.0 came together](decisions/unfinished-0.12.md): a merge that failed, and what was left out.
- [An owner that clients can't reach](decisions/unreachable-owner.md): followers count complaints, and the owner decides.
- [The urgent thing first](decisions/urgent-first.md): short turns, and a failover in fewer steps.

### Checking

- [Telling one cluster from the next](decisions/cluster-identity.md): an id in each call, and 40 bits of it in each token.
- [A controller on one disk](decisions/forming.md): a new cluster was ready too soon.
- [Quick tests, and modules side by side](decisions/quick-tests.md): tags, shared ports, and a planted bug's last catching seed.
- [The simulator's blind spots](decisions/simulator-blind-spots.md): why 100,000 seeds missed losses and stalls, and what finds them now.
- [The simulator](decisions/simulator.md): how it judges, and how it plants bugs.

### Around the buffer

- [An output folder's volume](decisions/absent-volumes.md): telling a mount from the folder beneath it.
- [A bare order is as old as its connection](decisions/age-of-a-bare-order.md): stock Redis clients' late orders.
- [Archivers have their own role](decisions/archivers-role.md): each action says which queue it may touch.
- [Archive files](decisions/archive-files.md): flat tables, and why we write HDF5 ourselves.
- [Claims by run, and the ledger of a span](decisions/bookkeeping.md): a queue for each run, and counts from what is kept anyway.
- [Logs come from comparing snapshots](decisions/change-log.md): each change once, at any cluster size.
- [What the control room is told](decisions/control-room.md): the loss first, one row for an episode, and four wrong causes.
- [A dump is an archive](decisions/dumping-a-node.md): a stopped node, read one group at a time.
- What a farm does next: [stages, holds and spans](decisions/stages.md), [shares and head starts](decisions/shares-and-head-starts.md), [partial keeps](decisions/partial-keeps.md), and [blocks](decisions/blocks.md).
- [Resizing a node](decisions/resizing-a-node.md): growing its file in place.
- [The farm](decisions/farm.md): agents and a coordinator run a workload on separate machines.
- [One large run that tells everything](decisions/one-large-run.md): a bare pipeline as the yardstick, and rising steps that end when they fail.
- [Where a filter's result is kept](decisions/filter-results.md): in the index, with a reserve for a full buffer.
- [The libraries' sockets and writer](decisions/gateway-libraries.md): why each owns its socket.
- [The gateway's memory](decisions/gateway-memory.md): one count, and events in pages.
- [How the gateway runs a pipeline](decisions/gateway-pipelines.md): neighbours of one kind at once.
- [Large servers](decisions/large-servers.md): one command for a machine's nodes.
- [A node for each core](decisions/a-node-a-core.md): four to a process, and 1.6 times Kafka on the same cores.
- [Rearranging the manual](decisions/the-manual.md): shorter pages, and a whole that hardly shrank.
- [The launcher](decisions/launcher.md): when it rebuilds, and how fast it starts.
- [Partial ledgers](decisions/partial-ledgers.md): what the other groups know.
- [Readouts have names](decisions/readout-names.md): named in each message, and added up by whoever asks.
- [A batch takes the room for its keys first](decisions/room-for-keys.md): a flood waits, where it was refused unread.
- [Archiving by stream, and replay](decisions/selecting-and-replaying.md): finding a rare stream without a list for each.
- [One set of rules for the simulator and the benchmark](decisions/shared-rules.md): what they share, and what stays apart.
- [The status takes its rates from whole seconds](decisions/status-rates.md): why 50 events/s read as 21 to 74.
- [The status ranks its findings](decisions/status-ranks-its-findings.md): the stage that events wait for, and when its backlog ends.
- [The warm-up starved its compilers](decisions/starved-compilers.md): a third of a small node's CPU in its first minutes, and where the rest goes.
- [Warming up](decisions/warm-up.md): a temporary cluster in each new process, against C1 alone.
- [What a writer does in an outage, and among threads](decisions/writer-promises.md): fragments without an owner go back to it.
- [How a writer ends](decisions/writers-endings.md): ordinary endings save, and the others are recorded.

## Measurements

### Speed and scale

- [What the first fixes of 0.18.0 cost](measurements/cost-of-the-fixes-0.18.md): about 5% more CPU an event.
- [The libraries' rates](measurements/library-rates.md): what the gateway's loop cost Python, and what won it back.
- [The large run](measurements/the-large-run.md): rising rates on 60 and 360 nodes, beside a bare pipeline.
- [What sets the longest puts](measurements/the-longest-puts.md): thirteen switches on separate machines, of which one gained.
- [The targets of flow control on one host](measurements/one-host-targets.md): an overload levels off at about half of the capacity; every run, and the cost at low rates.
- [Where the time goes](measurements/where-the-time-goes.md): what a run's machines spend it on.
- [What each step of a failover gains](measurements/failover-steps.md): each change turned off in turn, in a model.
- [Five hundred nodes](measurements/five-hundred-nodes.md): the first whole run, three causes of its slow puts, and an overwhelmed owner.
- [Each rule of flow control, turned off](measurements/flow-rules.md): what 88 switches showed in a model, and the seven rules that went.
- [Tuning Kafka and Valkey](measurements/kafka-and-valkey.md): the settings of the comparison.
- [Measurements before late copies](measurements/measurements-before-0.5.md): each round beside Kafka and Valkey, and the large backlog.
- [The speed targets that were missed](measurements/missed-speed-targets.md): the profile, and what would close each gap.
- [Speed on one machine](measurements/one-machine-speed.md): the disk as the limit, and a slow disk that hid itself.
- [All of the Ring on one machine](measurements/one-machine.md): the full numbers at a hundredth of the rate, and a connection storm that never ended.
- [Results on separate machines, for 0.5.0](measurements/scale-results-0.5.md): from 60 nodes to 500, and power cuts.
- [Scale on separate machines](measurements/scale.md): what clusters of real nodes showed up to 0.4.0, with [its results](measurements/scale-results-0.4.md).
- [What a server of 0.11.0 carries](measurements/server-speed-0.11.md): beside 0.9.1 and Kafka.
- [Measurements of single parts](measurements/single-parts.md): calls, claims, the gateway, an archiver and TLS.
- [From 60 two-core nodes to 500](measurements/small-machines.md): what each step showed, and what to try next.
- [A node that holds ten minutes](measurements/the-big-node.md): memory, pauses, restart time and idle cost.
- [The full load on 340 and 400 nodes](measurements/full-size.md): a collapse, a shorter rest, and a starved readout.
- [The speed of 0.18.0 on one machine](measurements/speed-of-0.18.md): beside Kafka, 0.16.0 and the first version; C++ and Python; the targets that are missed.
- [What a server of 0.13.0 carries](measurements/server-speed-0.13.md): several nodes to a server, beside Kafka.
- [What grows with a cluster's size](measurements/costs-of-size.md): questions, sweeps and offers.
- [Thirty machines near their limit](measurements/near-the-limit.md): three changes, on hosts that steal time.
- [Where the clients' time goes](measurements/cost-of-the-load.md): four savings within the noise.
- [Verdicts through each language](measurements/verdict-rates.md): passes, partial keeps and blocks.
- [What a server of 0.12.0 carries](measurements/server-speed-0.12.md): beside 0.9.1, Kafka and the first version.
- Figures before 0.12.0: [on one machine](measurements/figures-before-0.12.md), and [on many](measurements/scale-results-0.6-to-0.11.md).
- [Relief and stand-ins on 30 machines](measurements/thirty-starved-machines.md): every run.
- [The slowest single calls](measurements/wide-scans.md): wide scans, and closing a run.
- [Small fragments: the heaviest readout falls behind](measurements/heavy-readout.md): the stock workloads, a regression of `small`, and three trials that failed.
- [What the fixes cost](measurements/cost-of-the-fixes.md): timed together.

### Checks

- [Four tests that failed once](measurements/frozen-tests.md): a frozen client, not slow disks.
- [What the code assumes of its libraries](measurements/assumptions.md): read against their sources, with four mismatches.
- [What a seed costs](measurements/cost-of-a-seed.md): a flat profile, and why sweeps need one JVM.
- [The independent audit](measurements/audit.md): real processes under faults, and the soaks.
- [The last check of 0.18.0](measurements/last-check-0.18.md): every promise, what was run against it, and what was not.
- [What a share of the benchmark records](measurements/benchmark-records.md): checking 24 million events from 60 MB.
- [Counting slow puts by their cause](measurements/causes-of-slow-puts.md): making one run tell everything.
- Tests of 0.10.0 on real processes: [the full buffer](measurements/full-buffer-test.md), [salvage](measurements/salvage-test.md) and [the smaller fixes](measurements/tests-of-0.10.md).
- [Fuzzing](measurements/fuzzing.md): what the fuzzers can and can't see.
- [The load generator's limit](measurements/load-limit.md): why it hung, and what it carries.
- [Measuring a collapse, and where the time goes](measurements/measuring-where-time-goes.md): events saved whole, waste, capacity in a closed loop, and ending a failed run.
- [The long checks before 0.5.0](measurements/long-checks.md): what 100,000 seeds and a soak covered.
- [Checking the promises of 0.5.0](measurements/promises-before-release.md): fresh seeds, what the audit leaves out, and two findings.
- [Checking the promises of 0.9.0](measurements/promises-of-0.9.md): an independent record of 3.9 million calls, and two stalls.
- [A review at real sizes](measurements/review.md): small calls that cost much memory.
- [Bugs that the simulator found](measurements/simulator-bugs.md): each with its seed, cause and fix.
- [An independent test of stand-ins](measurements/stand-ins-test.md): what held, and four finds.
- [Depth, on a quiet machine](measurements/depth.md): a death at 10 GB, restarts, memory, and claims among many runs.
- [How long the tests take](measurements/test-time.md): short-lived JVMs, and the compiler that they don't need.
- Fault tests that changed: [with the fixes of bugs](measurements/changed-fault-tests.md), [in 0.17.0](measurements/changed-fault-tests-0.17.md) and [in 0.18.0](measurements/changed-fault-tests-0.18.md).
- [Loosened tests](measurements/loosened-tests.md): traced and restored.
