# Testing the full buffer

A model that wrote none of [the design](full-buffer.md) read its code, and tried to break it in 66 runs of real processes, with 11.9 million saved fragments.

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

Not tried: redis-py itself (the script speaks its protocol), the real archiver, cut links, and nodes above 512M.
