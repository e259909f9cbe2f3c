# A group with a dead member and a starved one

**Problem.** On 340 machines about 20,900 saved events stayed unfinished for over two minutes, while one machine was starved or silent.
`workloads/crawl.json` shows the like on one host: of nine nodes one gets a twentieth of a core, and another is killed a second later. One run left 512 events unfinished, with no progress for 36 s.

## The cause

The slow node was traced on real processes: what each turn read, and how old that was.

1. **It didn't know that it was starved.** The benchmark stops it with signals, which no counter of the kernel shows. It reported a whole core, stayed fit for 22 s or for good, was chosen as a follower, and won groups back.
2. **Its turns then took 1 to 2 s,** for 50 ms of work each. Nothing leaves a node before a turn's end.
3. **Every timeout gave it up.** After 1 s an owner stepped down, and a fetch was made again. After 2 s its peers dialled afresh. After 3 s their data links counted as stalled, which bars the one sound member from standing. Groups had no owner for up to 21 s.
4. **That made it slower still.** For 6 s it read no packet at all, and closed 50 links a second.
5. **The repair waited for it.** A swap began only when three of its four voters held every payload, and one of the four was dead. The controller also gave the slow node its share of the dead one's replicas.

A wrong guess was that claims waited behind late copies, or that workers yielded to puts there. No claim got so far, as the groups had no owner.

## The changes

| Rule | Before | Now |
|---|---|---|
| What a node can get of a core | By the kernel's counters | And of a gap in which it missed a reading, only the time that it ran |
| A starved node whose syncs seem slow, or which hears nobody | A slow disk, or fit again | Still starved |
| Patience with a node that is short of processor time | As with any | Five times as much, for silence, links, fetches and an owner's majority (`Pace`) |
| Who must hold every payload before a swap | A majority of all four voters | A majority of the three that will remain |
| The last choice for a new replica | A node whose outgoing data is lost | Any that needs relief |
| A member that a group's condition can't count on | One that has been silent for 1 s | One that doesn't keep up: at once if its link breaks, and else after 0.2 s |
| How long a home and its stand-in wait for a judge before they settle for the home | 0.4 s | 1 s if the home is slow or stopped |

The rule for swaps is safe since a swap commits on a majority of the voters before it and on one of those after it. The former hold the older payloads as they did, and the latter are checked. A swap that is taken back is checked anew.
The check at a swap's end, where a voter leaves, is unchanged. 300 random seeds passed with the new rule.

Each rule but the second was taken out by itself, and `CrawlingMemberScenarioTest`, `StandInScenarioTest` or `KernelProcessorsTest` then failed. `AssessorTest` has the second.

## On real processes

Nine nodes and the load shared four cores of a busy host. Each row is one run of `crawl.json`, unless it names a variant. None had a violation. Workers start at 20 s, so an event that waits for about that long has waited only for them.

| Build | Variant | `ok` | Unsaved puts | Longest put, ms | Longest wait for a claim, s | Until full copies, s |
|---|---|---|--:|--:|--:|--:|
| 0.16.0 | | No | 1,095 | 5,024 | 60 | 35 |
| 0.16.0's rules, traced | | No | 2,112 | 5,031 | 51 | 37 |
| Lateness, patience, swaps and placement | | Yes | 0 | 886 | 21 | 12 |
| | Both faults at once in a burst, so that the slow node has the only copies | Yes | 0 | 985 | 21 | 13 |
| `bb88b002`, in which being starved took 32 readings | | No | 2,560 | 5,037 | 47 | 37 |
| | | Yes | 0 | 1,233 | 48 | 39 |
| | | Yes | 0 | 1,179 | 47 | |
| `bbc22ecc`, which times that by the clock | | No | 0 | 3,485 | 30 | |
| | | Yes | 0 | 1,397 | 22 | 12 |
| **A missed reading's whole gap counts, chosen** | | Yes | 0 | 948 | 22 | 21 |
| | | Yes | 0 | 906 | 22 | 12 |
| | | Yes | 0 | 1,762 | 28 | 31 |
| | Frozen, not killed | Yes | 0 | 1,619 | 23 | 21 |
| | Faults at 30 s and workers at 40 s | No | 2,368 | 5,040 | 42 | 13 |

- **All of it rests on the node knowing that it is starved.** The first bound took only the lateness from it, so a node with 5% of a core reckoned that it had 28%. Beside neighbours that were busy too, that was often no shortage.
- Full copies include the slow node's own. In the run with 31 s, every replica was in its place 19 s after the kill.
- The last row lost one range that was under way, as [the slow node succeeded its dead owner](../bugs/starved-follower-succeeds-a-dead-owner.md).
- The changes' own gains were not measured apart on real processes.

## Peers judge

The patience above rested on the slow node's own word, and [that failed](../bugs/events-go-unclaimed-beside-a-stalling-node.md). In edb136b8 each node timed its neighbours' silences instead, leaving out its own pauses. **That commit was undone**, since [it lost confirmed puts after a salvage](../bugs/former-majority-saves-after-stalls.md). Its rules follow, for the next attempt.

| A neighbour | Is then |
|---|---|
| Comes back from a silence of 0.75 s or more | Waited for twice as long as its longest recent one. That grows threefold at most with each, up to 20 s |
| Is heard for 3 s without such a silence | Waited for as any other |
| Is silent for 1 s twice in 10 s | Chosen last, given no group back, and told so for as long |
| Is told so by most of those that it hears steadily | Starved, whatever it measures, and hands its groups over |

So a member either runs for long enough to elect an owner and serve, or is waited for. The node's own measure still finds a shortage that makes no silence.

| Option | Why not |
|---|---|
| A better measure of its own processor | The first was mended twice, and still missed. Any such measure has to reach the peers, over links that they have just closed |
| The whole patience after one silence | A node that is cut off twice would go on as an owner for up to 20 s the second time |
| Remembering silences for 20 to 40 s | Likewise, for every node that was once paused |
| Longer election timeouts for a slow owner | A failover would be slower, and a group with a choice is better off without that owner |
| Keeping a silent link, and dialling none | After a real cut, TCP's back-off is as long as the cut was |
| Dropping the new link once the peer's count of packets moves | After a cut it moves too, for packets from just before |

A wrong guess was that patience would do. The bug has three more causes, which it had hidden.

On real processes, on four cores of a busy host:

| Run | Before | After |
|---|---|---|
| Of three nodes one is dead, and one runs for 0.3 s after each stop of 2.6 s: until 300 events are deleted | 62 s, two batches of verdicts in doubt | 23 s |
| `crawl.json` at half scale: runs that finished every event, and that were `ok` | 3 and 2 of 3 | 4 and 2 of 4 |
| Its longest wait for a claim, where workers start at 20 s | 21 to 23 s | 20 s |
| Its longest put | 0.6, 0.9 and 1.5 s | 1.1, 1.1, 2.6 and 3.4 s |

At that scale the 512 unclaimed events didn't show in either build. The two long puts went to the slow node within a second of its being slowed, and waited for its handover. Earlier builds had such puts too, and these runs are too few to say whether they are now more common.
With runs of 30 ms between the stops, a group commits once in each, and the elections take 20 to 40 s.

## Not done

- A third of the slow node's time goes to the entries of groups that don't need it. Holding those back would leave it seconds to catch up when a second fault makes it needed, so that was not built.
- A call that needs the slow member ends in doubt if its deadline is shorter than that member's stops. A new client of three nodes needs that member's word on its first map.
- Whether the run on 340 machines had this cause is not shown. It had the same signs: peers' "incoming data is lost", and nodes that fetched for minutes. There the kernel's counters did show stolen time, so the first point may not apply.
