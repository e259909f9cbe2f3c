# Where the time goes at the full size

## The question

Fifteen machines can't show what 400 links to each of 340 nodes cost, nor how long the slowest of 500 machines holds up the rest.
On the most machines that can be had, with the intake and without loans: how long does each phase of `halden-80s` take beside its limit, what do the machines do meanwhile, and why are the last ones last?

## The run

`fe584463` ran `halden-80s` once, with TLS, on 340 two-core nodes and 160 four-core machines of load. **That is not the full size:** 500 machines were the most that could be had, so the rate was scaled to 0.68, which gives each node its load among 500.
The machines are virtual, and their network is tunnelled in software. The records were checked afterwards, and had no violation. The drain was not cut short.

| | 0.16.0, on other machines | This run |
|---|--:|--:|
| Puts refused, of 218 million | 3.0 million | 174,954 |
| In doubt | 11.7 million | 7,524 |
| Put wait p50 / p99, ms | 1,134 / - | 263 / 1,580 |
| Most unread at a node, MB | 174, on six nodes | 42 |
| Handovers; false elections | 9,885; 33 | 1,391; 10 |
| Slowest group after the kill, s | 13.9 | 0.65 |
| Until full copies, s | 86 | 16 |
| The backlog's drain over the input | 1.0 | 1.53 |
| Nodes' CPU, ms an event | 3.1 | 1.96 |

**It was not lossless.** Hosts differ twofold from hour to hour, and these stole less: 0.12 of a median node's cores, where 0.3 was seen then at the full load. So part of the gain may be theirs.

## How long it took, beside the limit

| Phase | The last one finished after, s | The limit, s | How the limit is counted |
|---|--:|--:|---|
| All puts | 80.5 | 80 | The trigger's own time |
| A burst's puts | 7.8 to 9.6 | 5 | The trigger's own time. A bare pipeline took 2.5 ms of such a machine's CPU an event, on an earlier day. At the 1.4 cores that one gives, a burst's 680,000 events would take 3.6 s |
| The backlog's drain | 50.5 | 14 | 43,500 slots that think for 0.25 s, against 1.36 million events and the further input |
| Repair after the kill | 14.5 | About 1 | 1.1 GB to 24 nodes at 50 MB/s each. The wait before a node counts as lost comes on top |

No bare pipeline ran on these machines. By that earlier figure, an event cost twice its limit: 5.1 ms of a node's machine, of which 2.0 were evbuf's, and 3.0 the tunnel's and the soft interrupts'.

## What it shows

- **Bursts are short of CPU, not of coordination.** The nodes' machines are idle for 27 to 33% of them, and about that much can't be used: they give 1.4 of their 2 cores at most. The tunnel and interrupts take twice what evbuf's own code does, so fewer packets and bytes would gain the most.
- **The tail among readouts is short,** at most 0.4 s from 90% to the last. Those last are mostly machines of the load that lost 40 to 60% of their cores.
- **The late puts wait at slow nodes.** Three of the five most awaited ran at 0.57 to 0.7 of the median's speed, and still got two thirds of its work. Stand-ins should take more from them, and sooner.
- **The drain has a long tail,** of 12 s, also at slower machines.
- Of the unsaved puts, 141,083 waited at an owner, 40,241 at a machine of the load, and 1,154 for a new owner or a ruling. Three fifths were in the first burst, before any fault.
- 1,391 handovers are far more than one kill and one freeze explain. Their reasons were not traced.

## The table

`evbuf bench table` printed the rest.

`halden-80s` on 340 nodes and 160 machines of load, of which 340 and 160 were measured throughout. Saved whole: 5,430,532 of 5,440,000 events, and 5,566 MB/s in all. Puts refused: 174,954. In doubt: 7,524. Most unread at a node: 41.8 MB. Bytes received over those saved: 1.04.

Seconds from each phase's start until so many of its machines had finished. Waits are the median and the slowest 1%, in ms.

| Phase | Machines | Starts at | Half | 90% | Last | Nodes' work with no core idle | Puts | Claims | Verdicts | Unsaved puts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Forming and warm-up | 340 nodes | -140.9 | 62.8 | 67.8 | 113.8 | 59.3 | - | - | - | 0 |
| Connecting | 160 of the load | -26.0 | 2.9 | 3.8 | 7.4 | 2.0 | - | - | - | 0 |
| All puts | 160 of the load | 0.0 | 80.3 | 80.5 | 80.5 | 42.8 | 279 / 1,638 | 74 / 459 | 180 / 492 | 182,478 |
| Burst 1 | 160 of the load | 0.0 | 8.2 | 8.4 | 8.6 | 5.8 | 459 / 2,753 | - | - | 110,548 |
| Burst 2 | 160 of the load | 20.0 | 8.5 | 8.6 | 8.6 | 5.7 | 426 / 1,901 | 156 / 623 | 229 / 623 | 19,695 |
| Backlog's drain | 314 nodes | 20.0 | 33.4 | 38.5 | 50.5 | 29.1 | 295 / 1,442 | 74 / 459 | 180 / 492 | 61,810 |
| Repair after the kill | 24 nodes | 22.5 | 12.5 | 13.5 | 14.5 | 8.2 | 279 / 1,638 | 70 / 459 | 180 / 492 | 29,842 |
| Burst 3 | 160 of the load | 40.0 | 7.5 | 7.7 | 7.8 | 5.2 | 426 / 1,573 | 131 / 557 | 221 / 590 | 0 |
| Burst 4 | 160 of the load | 60.0 | 8.9 | 9.2 | 9.6 | 5.9 | 410 / 1,442 | 131 / 508 | 221 / 590 | 21,835 |
| Last events | 339 nodes | 80.0 | 1.5 | 4.5 | 6.5 | 1.2 | - | 59 / 213 | 147 / 254 | 0 |

The nodes' machines until 90% had finished, in percent of all cores. The columns after idle are in percent of the time that passed.

| Phase | Deciding | Computing | Kernel | Softirq | Other processes | Disk | Stolen | Idle | Disk busy | Deciding runs | Deciding awaits a core | Threads await a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Forming and warm-up | 4.6 | 46.2 | 10.5 | 2.8 | 13.8 | 2.1 | 3.2 | 16.8 | 4.0 | 12.4 | 21.8 | 29.6 |
| Connecting | 8.2 | 10.3 | 3.7 | 3.2 | 11.6 | 0.2 | 5.5 | 57.3 | 0.6 | 21.6 | 9.1 | 16.6 |
| All puts | 10.7 | 2.3 | 4.5 | 7.4 | 22.5 | 3.2 | 8.5 | 40.9 | 7.9 | 29.3 | 18.2 | 33.0 |
| Burst 1 | 12.6 | 3.3 | 6.1 | 7.6 | 28.4 | 2.3 | 11.7 | 28.0 | 7.8 | 35.8 | 28.3 | 40.2 |
| Burst 2 | 12.9 | 3.2 | 5.8 | 8.6 | 26.6 | 3.4 | 10.8 | 28.8 | 9.6 | 35.8 | 26.9 | 46.5 |
| Backlog's drain | 11.6 | 2.6 | 4.8 | 8.2 | 23.8 | 3.9 | 8.8 | 36.3 | 9.4 | 31.8 | 20.6 | 41.6 |
| Repair after the kill | 11.5 | 3.0 | 4.8 | 8.1 | 23.0 | 4.0 | 8.7 | 37.0 | 9.6 | 31.3 | 20.0 | 42.3 |
| Burst 3 | 13.2 | 2.6 | 5.8 | 9.1 | 28.2 | 3.3 | 10.8 | 26.9 | 9.8 | 36.7 | 27.9 | 42.7 |
| Burst 4 | 12.3 | 2.4 | 5.3 | 8.4 | 25.8 | 3.1 | 9.6 | 33.2 | 8.5 | 34.0 | 23.7 | 32.9 |
| Last events | 4.4 | 0.6 | 1.2 | 2.7 | 9.1 | 1.1 | 4.5 | 76.5 | 1.7 | 11.1 | 1.7 | 2.4 |

The load's machines, likewise.

| Phase | Computing | Kernel | Softirq | Other processes | Stolen | Idle | Threads await a core |
|---|--:|--:|--:|--:|--:|--:|--:|
| Connecting | 43.7 | 7.8 | 2.7 | 8.3 | 6.2 | 31.3 | 78.2 |
| All puts | 10.9 | 3.8 | 4.1 | 14.2 | 10.2 | 56.8 | 25.0 |
| Burst 1 | 15.0 | 5.3 | 5.5 | 18.5 | 9.6 | 46.1 | 24.5 |
| Burst 2 | 16.6 | 4.7 | 4.8 | 16.7 | 10.1 | 47.2 | 41.4 |
| Backlog's drain | 12.8 | 4.1 | 4.4 | 15.9 | 11.2 | 51.6 | 33.9 |
| Repair after the kill | 13.2 | 4.0 | 4.3 | 15.8 | 9.8 | 53.0 | 31.1 |
| Burst 3 | 14.9 | 4.7 | 4.9 | 17.5 | 12.8 | 45.2 | 46.5 |
| Burst 4 | 13.1 | 4.2 | 4.8 | 17.6 | 10.6 | 49.7 | 37.7 |
| Last events | 1.4 | 0.5 | 1.3 | 4.9 | 3.6 | 88.3 | 0.9 |

What puts waited for, in percent of all their waiting. Quick ones took under 200 ms, and have no trace.

| Phase | Generator | Readout | Earlier sends | Sockets | Owner | Commit | Untold | Quick |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| All puts | 0.2 | 12.7 | 1.6 | 41.1 | 0.4 | 27.5 | 3.8 | 12.7 |
| Burst 1 | 0.2 | 21.1 | 2.4 | 44.6 | 0.4 | 25.8 | 2.1 | 3.4 |
| Burst 2 | 0.2 | 15.6 | 2.4 | 49.5 | 0.6 | 25.8 | 2.0 | 3.8 |
| Backlog's drain | 0.2 | 11.1 | 1.5 | 43.8 | 0.4 | 28.2 | 3.9 | 10.8 |
| Repair after the kill | 0.2 | 15.2 | 0.5 | 41.1 | 0.0 | 26.3 | 4.3 | 12.3 |
| Burst 3 | 0.2 | 12.3 | 1.9 | 48.9 | 0.6 | 29.8 | 2.4 | 4.0 |
| Burst 4 | 0.2 | 11.4 | 1.7 | 50.8 | 0.5 | 28.5 | 2.6 | 4.3 |

The last machines, and the nodes for which the most puts waited over 1 s or in vain. Speed and work are over the median machine's.

| Phase | Machine | Was | Why | Stolen, % | Idle, % | Speed | Work | Troubles |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Forming and warm-up | Node 288 | done at 113.8 | A slower machine | 31 | 5 | 0.69 | 0.94 |  |
| Forming and warm-up | Node 2 | done at 81.8 | Waiting for others | 5 | 30 | 1.06 | 1.00 |  |
| Forming and warm-up | Node 269 | done at 80.8 | Waiting for others | 16 | 27 | 1.00 | 0.87 |  |
| Connecting | share 21 | done at 7.4 | A slower machine | 53 | 12 | 1.14 | 0.51 |  |
| Connecting | share 61 | done at 7.3 | A slower machine | 53 | 15 | 1.26 | 0.42 |  |
| Connecting | share 82 | done at 7.0 | A slower machine | 55 | 12 | 1.32 | 0.40 |  |
| All puts | share 43 | done at 80.5 | A slower machine | 28 | 42 | 0.97 | 0.97 |  |
| All puts | share 107 | done at 80.5 | A slower machine | 43 | 24 | 0.79 | 0.80 |  |
| All puts | share 114 | done at 80.5 | A slower machine | 27 | 42 | 0.99 | 0.83 |  |
| All puts | Node 184 | awaited by 147,421 puts | Waiting for others | 11 | 31 | 0.86 | 0.68 |  |
| All puts | Node 276 | awaited by 142,264 puts | A slower machine | 7 | 33 | 0.61 | 0.63 |  |
| All puts | Node 120 | awaited by 140,324 puts | A slower machine | 8 | 34 | 0.57 | 0.66 |  |
| Burst 1 | share 106 | done at 8.6 | A slower machine | 47 | 9 | 0.84 | 1.04 |  |
| Burst 1 | share 75 | done at 8.6 | A slower machine | 57 | 10 | 0.97 | 1.30 |  |
| Burst 1 | share 50 | done at 8.6 | A slower machine | 40 | 19 | 1.00 | 0.95 |  |
| Burst 1 | Node 184 | awaited by 66,413 puts | Busy like the rest | 16 | 9 | 0.86 | 0.70 |  |
| Burst 1 | Node 11 | awaited by 66,160 puts | Waiting for others | 10 | 23 | 0.86 | 0.82 |  |
| Burst 1 | Node 74 | awaited by 61,216 puts | Waiting for others | 9 | 28 | 0.94 | 0.75 |  |
| Burst 2 | share 58 | done at 8.6 | Waiting for others | 12 | 35 | 0.90 | 0.91 |  |
| Burst 2 | share 67 | done at 8.6 | Waiting for others | 3 | 58 | 1.09 | 1.10 |  |
| Burst 2 | share 113 | done at 8.6 | Waiting for others | 10 | 46 | 0.86 | 0.91 |  |
| Burst 2 | Node 325 | awaited by 58,289 puts | Waiting for others | 8 | 25 | 0.94 | 0.87 |  |
| Burst 2 | Node 68 | awaited by 54,607 puts | Waiting for others | 6 | 29 | 0.89 | 0.63 |  |
| Burst 2 | Node 235 | awaited by 53,334 puts | A slower machine | 13 | 19 | 0.70 | 0.64 |  |
| Backlog's drain | Node 235 | done at 50.5 | A slower machine | 12 | 20 | 0.70 | 0.65 |  |
| Backlog's drain | Node 225 | done at 49.5 | A slower machine | 4 | 34 | 0.69 | 0.76 |  |
| Backlog's drain | Node 219 | done at 48.5 | Waiting for others | 8 | 30 | 1.06 | 0.90 | seen as squeezed |
| Repair after the kill | Node 158 | done at 14.5 | Waiting for others | 6 | 36 | 1.01 | 1.03 |  |
| Repair after the kill | Node 194 | done at 13.5 | Waiting for others | 9 | 37 | 1.03 | 0.92 |  |
| Repair after the kill | Node 221 | done at 13.5 | A slower machine | 25 | 25 | 0.96 | 0.71 | seen as starved |
| Burst 3 | share 106 | done at 7.8 | A slower machine | 29 | 21 | 0.84 | 1.04 |  |
| Burst 3 | share 125 | done at 7.7 | A slower machine | 59 | 17 | 1.06 | 0.58 |  |
| Burst 3 | share 100 | done at 7.7 | Waiting for others | 24 | 37 | 0.97 | 0.96 |  |
| Burst 3 | Node 276 | awaited by 39,924 puts | A slower machine | 12 | 14 | 0.61 | 0.60 |  |
| Burst 3 | Node 44 | awaited by 38,255 puts | A slower machine | 15 | 29 | 0.84 | 0.42 | seen as starved |
| Burst 3 | Node 15 | awaited by 36,506 puts | Busy like the rest | 10 | 18 | 1.03 | 0.90 |  |
| Burst 4 | share 114 | done at 9.6 | A slower machine | 41 | 25 | 0.99 | 0.83 |  |
| Burst 4 | share 116 | done at 9.6 | A slower machine | 54 | 12 | 0.99 | 0.99 |  |
| Burst 4 | share 69 | done at 9.3 | More work | 2 | 52 | 0.95 | 1.30 |  |
| Burst 4 | Node 224 | awaited by 41,755 puts | Waiting for others | 7 | 34 | 1.29 | 1.22 |  |
| Burst 4 | Node 74 | awaited by 29,513 puts | Waiting for others | 7 | 31 | 0.94 | 0.80 |  |
| Burst 4 | Node 184 | awaited by 29,209 puts | Waiting for others | 10 | 29 | 0.86 | 0.69 |  |
| Last events | Node 203 | done at 6.5 | More work | 6 | 73 | 0.96 | 5.96 |  |
| Last events | Node 226 | done at 6.5 | Waiting for others | 1 | 77 | 0.94 | 0.87 |  |
| Last events | Node 50 | done at 6.5 | More work | 0 | 83 | 1.03 | 15.91 |  |
