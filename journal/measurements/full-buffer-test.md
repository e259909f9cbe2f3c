# Testing the full buffer

A model that wrote none of [the design](../decisions/full-buffer.md) read its code, and tried to break it in 66 runs of real processes, with 11.9 million saved fragments.

Readouts sent in one order, and resent what was refused. In most runs, early ones filled the buffer with half-built events, another
used up the room for begun events, and only then did the late readouts and the filters start. The script recorded each answer, and
compared each delivered fragment and result byte for byte. Unless stated, there were 3 nodes of 128M, and fragments of 30 kB.
Up to eight clusters shared four cores, so the times are rough. Most set-ups ran once.

No delivered event lacked a saved fragment or had a wrong one, no node exited, and nothing was marked without a command or a timeout.
Events that a stalled or cut-off run left in the buffer were not read back.

## Finds

| | Set-up and result | Cause | At `a51460a0` |
|---|---|---|---|
| 1 | A late readout serves two subdetectors with a blocking put. 0 of 1,500 events drained, and the status blamed its second subdetector. | It offers one fragment at a time, so no event is covered. | Fixed while room above the last reserve lasts: 434 in 70 s and rising, and 400 of 400 with mixed sizes. |
| 2 | An event lacks more than the reserve: 20 x 500 kB, 2 x 4 MiB, or 36 x 300 kB on a node of 512M. It stalled, and the status gave no command. | The stall is the design's limit. | The status advises `mark-incomplete`. These set-ups were not rerun. |
| 3 | One of a subdetector's three readouts is dead, and the others hold two fragments each. Each advised command freed under ten events: 92 after 12 commands. | `--through` ends at a live readout's lowest offer. | **Open.** The span widens only for a readout that is judged silent, and this one never was: 42 events after 4 commands. Without `--through`, one command drained all 1,500 at no cost. |
| 4 | Two late readouts resend every 12 s. 73 events drained in 200 s, though 64 at a time were covered. | The lowest events lie in one group, which had a 48th of the reserve. | Better: 95 in 62 s. |
| 5 | A node is away while the others fill, and returns overfull. Nothing drained. With nodes of 160M, 160M and 128M, one restart or a freeze of 8 s did it, though not every time. So did freezing five equal nodes in turn. | Its late copies leave it no room to grant. Killing it drained the buffer. | Fixed: three stalled set-ups drain, and so do two in which two small nodes were away. |
| 6 | As 4, and the operator obeys the status. It said that nobody offered, and its leave-out cost healthy readouts 2,744 fragments. | One refusal was no offer. | **Partly open.** Between resends it now advises `mark-incomplete` for an event that needs 30 kB. That cost 3 events. |

With its last resort put off, 0.9.1 stalls in 5 too.

## Tried without a find

| Set-up | Drained |
|---|---|
| One late readout; two that take turns; all repeat only their lowest | 3,000 in 28 s; 1,400 in 117 s; 1,200 in 10 s |
| Two runs, of 500 kB and 2 kB; one run after the other | 600 in 60 s; 1,400 in 8 s |
| Fragments of 0 bytes to 4 MiB; events that lack 5 x 1 MB | 400 in 41 s; 60 in 42 s |
| 4,096 subdetectors and a full index: 1 replica; 3, all killed | 1,500 in 66 s; 1,200 in 62 s |
| All killed twice, a restart, a freeze and a wipe, with keeps of 16 kB and a late archiver | 3,000 in 72 s |
| 5 replicas on unequal nodes, two killed | 2,000 in 17 s |
| A drain and a join, twice | 3,500 in 21 s; 600 in 18 s |
| A node declared lost, twice; a node wiped, twice | All, in 10 to 21 s |
| One of 3, 4 or 5 equal nodes away, and back to a full buffer | All, in about 20 s |
| A full folder of 0.9.1, twice | 2,000 in 5 s; 200 in 59 s |
| Python writers; C++ writers and a freeze; Java clients and a restart | 4,000 in 83 s; 2,500 in 54 s; 2,500 in 42 s |
| One of three readouts dead, with wide windows, twice; 100 of 400 subdetectors dead | All, after 1, 2 and 5 commands, at no cost to the others |
| A readout that skips 40% of two runs | 7,976 of 8,000 after 4 commands. The rest were stuck in a buffer with room |
| A dead readout and `--full-after 8s` | All 7,600 live fragments saved, and 1,796 events marked |
| Every event kept with 16 kB, twice | Steadily, but only 40 to 50 events a second. Cut off after 80 and 90 s |

Two older fault scripts, for a stale checkpoint and a wide burst, passed. A lost node and then a wiped one left two groups without a
majority, which is beyond the promise.

## A second tester

Another model went on from `db44f9ec` with the same script, in 24 runs. Most set-ups ran once. It counted advice that gives data up needlessly as a wrong answer, and fixed its own finds.
No saved fragment was lost or changed. The nodes' code needed no change.

| | Before | Cause, and change | After |
|---|---|---|---|
| 1 | A readout that puts 8 or 20 subdetectors one by one stalled, and the status said that nobody offers them. | The status now names a refused readout whose last event is the lowest, if it serves what that lacks. | It names the readout, also two at once. [The stall stays](../bugs/one-by-one-readout-stops-a-full-buffer.md). |
| 3 | The dead readout was `ok`. | Silence was measured up to the trigger's last event, and a late readout died after that. It is now measured against the readouts that are ahead. | One command drained 1,500, and only the dead one's 470 were incomplete. |
| 6 | Between resends 12 s apart, it advised leaving out three healthy subdetectors, one of which resent three times a second. | With no holdup to report, the findings for a buffer with room spoke. The status now says that the run waits for resends. | No command in 150 s, and 226 whole events. |
| 7 | With `--file-time 300s` and results of 8 kB, 21 events drained in 129 s. | A full group takes few results until archivers delete some, and the archiver waited for more. In a full buffer it now writes after a second without an event. | 1,500 in 75 s, with the archiver frozen for 20 s and then killed. The files had all 908 kept events, byte for byte. |
| 8 | In 7 the status advised `mark-incomplete`, though 106 built events held the reserve. | It ignored built events while they were fewer than half. | It advises finishing them. |

**A wrong guess.** For 1, marking one event seemed cheaper than leaving a healthy subdetector out of fifty. But a mark always costs its event, while the leave-out cost nothing in five stalls,
even with resends 3 s apart. In a sixth the event lacked more than the reserve, and two marks were needed too.

**Rejected for 7.** Capping the wait at the default 5 s. With that default, 899 events had drained in 120 s. A cap of 1 s would make small files even while events pour in.

| Tried without a find | Drained |
|---|---|
| Links cut with nftables, in three runs: one node, one pair, and two nodes for 25 s with a killed gateway after | 2,500 in 14 s; 1,800 in 21 s; 1,800 in 61 s |
| Nodes of 1G, fragments of 500 kB, four late readouts of ten, and a restart | 900 in 108 s |
| A run closed while full, with results of 16 kB; also with a node down and the real archiver | All 1,346 and 1,282 that had begun |
| A salvage while full, with two of three nodes gone; with two of five, which then returned | 1,800 in 9 s; 3,000 in 6 s, all whole |
| redis-py 4.3.4's pipelines | As the script's own puts |

**What stays.**

- `--full-after 40s` marked 1,035 of 2,000 events while healthy readouts were draining the buffer. That is the plain timeout that was promised, and the manual now says so.
- Readouts that resend every 30 s pass for dead until the offers' period has grown. The status advised a leave-out at 25 and 55 s, and no longer at 115.
- For 3 s after an event completes, the general hint for stuck events returns. It mentions `mark-incomplete`, without numbers.
- A turn-taking readout that never put is unknown, so its span isn't widened. The advice says to drop `--through`.
- Inferred, not run: readouts that take long turns may now show as silent once the trigger pauses, while another resends newer events.
