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
| What a node can get of a core | By the kernel's counters | And no more than the lateness of its readings leaves |
| A starved node whose syncs seem slow, or which hears nobody | A slow disk, or fit again | Still starved |
| Patience with a starved node | As with any | Five times as much, for silence, links, fetches and an owner's majority (`Pace`) |
| Who must hold every payload before a swap | A majority of all four voters | A majority of the three that will remain |
| The last choice for a new replica | A node whose outgoing data is lost | Any that needs relief |
| A member that a group's condition can't count on | One that has been silent for 1 s | One that doesn't keep up: at once if its link breaks, and else after 0.2 s |
| How long a home and its stand-in wait for a judge before they settle for the home | 0.4 s | 1 s if the home is slow or stopped |

The rule for swaps is safe since a swap commits on a majority of the voters before it and on one of those after it. The former hold the older payloads as they did, and the latter are checked. A swap that is taken back is checked anew.

Each rule but the second was taken out by itself, and `CrawlingMemberScenarioTest`, `StandInScenarioTest` or `KernelProcessorsTest` then failed. `AssessorTest` has the second.
