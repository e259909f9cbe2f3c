# A salvage changes the members, and discards nothing

## The problem

A salvage made one replica the whole group, and every other discarded itself. So all that was to be kept had to fit the heir first.
Each fix added a rule: a search for holders, a fetch into the reserves, a second choice of heir. Five bugs stayed open:
[two survivors](../bugs/salvage-cannot-join-two-survivors.md), [undone verdicts](../bugs/salvage-undoes-a-full-survivors-verdicts.md), [the second choice](../bugs/salvage-skips-its-second-choice.md),
[unnoticed rot](../bugs/salvage-discards-the-intact-copy.md) and [spent reserves](../bugs/half-built-events-given-up-after-a-salvage.md). And on 12 nodes, 20 events left the ledger with no word of it.

Now the newest log always carries on, the other survivors become learners, and ordinary repair does the rest. [Inside a node](../../server/README.md#salvage) has the rules.
The options below were weighed by reading the code. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is a replica of an older generation? | One with a log that may not vote, lead or acknowledge. That needs a new test in elections, in following and in the wait after a restart | It gives up its log, as before, and keeps its events. Raft sees a blank replica, which it knows already |
| What becomes of its unapplied entries? | Applying all: a delete that never committed would free a payload that the heir still lists | Only puts, keeps and runs' terms are applied |
| How does the heir know what to drop? | A new mark on each payload | As the only voter it has every later put, so it is whatever it lacks |
| How does a survivor deny a payload? | By an empty answer to a fetch. But a full heir fetches only what claims wait for, and an empty answer doesn't tell a damaged copy from none | A question of its own, which needs no room. So two messages came where four went |
| Who must deny it? | Every member. The dead nodes are in the target, and would become learners that never answer | Every survivor. Nobody else joins meanwhile, so nobody else can have fetched a copy |
| And if a survivor's copy is damaged? | Waiting: one bad sector would stop the group's claims | It is marked as lost, like any unreadable payload, and its holder stays |
| When does a state account for an event? | When it remembers the number as finished. This was built first, and [lost data](#what-a-tester-found) | Only while it lists the same fragments and keep, which for a deleted event is its retry window |

**The cost.** While a survivor is silent, or the heir is full, the group has one voter and gets no new copies. A silent survivor also holds up its claims, until it is declared lost.
A survivor is set aside if its log ends in puts that were never committed, or if it is behind by more than the retry window, though nothing that was `SAVED` may depend on it. The code grew rather than shrank.

## The account

An heir can't know what it never received. It can know where that would be: in its own ranges of each run that its log hasn't closed.
It stores one *gap* for each such run, from the first event that it had yet to build. There is no upper end, since no survivor need know how far the run had come.
Below that, a span is safe only if the numbers that the heir knew had no hole. Going by what the ledger counts later was wrong, as a lost event can begin anew.

On 12 real nodes, one was down for the last 100 of 700 events, and seven others were then killed. Two groups had no survivor.
The ledger counted 572 events, and the gaps named just the other 128. Twelve of the 572 had lost their payload.
The seven nodes were then started on their disks, set replicas aside, and were dumped. The dumps had all 140.

## One generation, twice

The next generation was the last known plus one. So a salvage in doubt, repeated on a survivor that hadn't heard of it, started the same one again.
The two logs then agree in indexes and terms, and differ in content. With that rule put back, `SetAsideScenarioTest.aSalvageThatIsRepeatedElsewhereOutranksTheFirst`
ends with replicas that differ at the same index, in one of its two cases.

| Option | Why not |
|---|---|
| A random step, as for eras | It fails once in 64 times |
| The heir's id in the term | Indexes and tokens have only 15 bits for the generation, and would still collide |
| The heir's rank among all nodes | On 1,000 nodes it leaves about 32 salvages |

Generations now come in rounds of 64, with a place for each member, and a salvage skips a round for each absent member. So the repeat outranks the first.
A group of three can be salvaged 127 times at least, and one of five 85 times.

**What it can't do.** If neither heir ran at the other's salvage, they get different generations, but either may be the higher. Should the earlier heir return, it may then displace the later,
whose events are set aside. Only a clock could order the two. [A fence](salvage-fence.md) has since ordered the heirs, so a salvage no longer skips rounds.

## What a tester found

A model that had not written the code lost data in three ways within minutes, on real processes. All came from what counted as accounted for.

| The guess | What broke it | Lost |
|---|---|---|
| A finished number will do for a survivor, whose log is no newer than the heir's | A replica that is set aside is a survivor of the next salvage | 104 of 200 fragments |
| It will do for any other node, if the run had no incomplete event | Readouts completed the events with empty fragments | 68 of 200 |
| Only payloads matter | A returning node had keeps that the heir lacked | 100 of 100 keeps |

One rule replaced those, at the price of some needless dumps. The account was wrong too: it took an event that the ledger counts for whole, and so hid 132 lost fragments of filling events.
The simulator saw none of this, as it forgets a payload once its event is deleted.

## The checks

`MajorityRule` used to forget a payload that a salvage had left unsafe. Now no disk may give up its copy until the voters have it again. Five planted bugs are caught:
discarding on a later generation's word, installing a state that lacks a copy, taking silence for a denial, dropping a survivor early, and dropping a learner that has the last copy.
The third fails its scenario's own assertion, and the others fail the rule.

`RandomSalvageScenarioTest` loses most of 3 to 7 nodes, crashes the rest after the salvage, and brings the lost back with their disks or without.
Of 600 seeds, 595 passed. Four showed [a run that the controller forgot](../bugs/salvage-forgets-a-young-run.md), and pass since its fix. In seed 326, [silent nodes hid the map](../bugs/silent-nodes-hide-the-map.md).

**A wrong test.** The expected failure for two survivors could never have passed. Its small heir had no room to fetch the last puts, so 32 of those 40 fragments were on neither survivor.

## The rules, as of 0.12.0

- The heir starts a [generation](../../server/rollback.md#invariants) as the only voter, with the other survivors as learners. `Salvage` keeps their list and the runs' gaps in the group's state. Runs that turn up until the map shows the salvage get a gap too.
- Its uncommitted entries may be a deposed owner's. It applies them, but they narrow no gap, and a delete among them only ends its claim.
- A replica that meets a later generation loses its log, but `Replica.discard` keeps its events, with the puts and keeps of its unapplied entries. It is then *outdated*: blank to Raft, and a source for fetches.
- It takes a new state only if that lists each of its copies and keeps (`Remains`). Otherwise, or if it is no member, it is set aside until a `DumpReceipt` frees it.
- `ReplicaState.isVouchedForBy` says whose word lets events go: an owner's of their own generation, unless they are a survivor's and the heir was still alone. An `UntrustedNode` asks it of each salvaged group before it empties its disk.
- While the heir lacks payloads, it adds and promotes nobody. `SurvivorPoll` drops a fragment once every survivor has denied having it, and marks it as lost if only damaged copies are left.
- A salvaged map can be older than the groups. Nodes report the runs, closes and revisions that it lacks, and `ForgottenRuns` restores them. Meanwhile such a number can't be opened, nor any new one until each group's owner has compared.
- Survivors stay members until the group has all its voters, since the heir's copies may have rotted unnoticed.
## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

- Fragments that were `SAVED` may be missing. A complete event then becomes incomplete, as `SALVAGED`, and a filling one waits for them again.
- Whole events, and fragments of filling ones, may be gone uncounted. The command, `run show`, `run ledger` and `run summary` list each such *gap*: the group's ranges from its first unbuilt event on, and those for which it may have stood in.
  A gap has no last event, but nothing that was put after the salvage is gone. `run ledger --from --to` narrows the list to a span.
- Events that were deleted or kept may be claimed again.
- The group no longer judges or stands in for others in the runs that are open, so some of their puts may be refused. **Open a new run.**
- For the controller, the latest leave-outs, changes of settings and orders on nodes may be undone: check `run show`. Runs and closes that a surviving group knows are restored from it.

Only one other command can lose data: `declare-lost`, beside a disk that was rolled back or of a survivor that is awaited.

The heir stays the only voter until it has all that the survivors hold, so new puts are safe on its disk alone. If that takes long, the status says why:

| The status says | What to do |
|---|---|
| only one voter until a node has room | Let the buffer drain. The heir serves what it can't store |
| groups wait for payloads that a node may have | Start that survivor, or mend its links. Claims wait meanwhile. To give the payloads up, [declare it lost](../../docs/recovery.md#declare-a-node-lost) |

The command looks for nodes at the map's addresses, at those of `--connect`, and wherever those nodes have heard another. Name any survivor that has a new address.
It refuses to act while other nodes hear one that it can't reach.

`--group N` limits it to some groups. A named group is also salvaged if it has a majority that waits after a reboot, but
[declaring the absent lost](../../docs/recovery.md#declare-a-node-lost) gives up less. `--yes` skips the question. If some groups refuse, it salvages the rest, lists both and exits with an error.
A controller that was salvaged, or gave up on a node after a reboot, opens no new run until every group has had a majority, since a stopped group may know the number.

A node that was away at a salvage may have events that its groups lost. If it returns, it rejoins those groups that still list every fragment and keep that it holds. So does a survivor.
