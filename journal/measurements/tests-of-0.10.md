# What testers tried on 0.10's fixes

The testers are models, and wrote none of the code that they tried.

## The data file, the gateway, archives, endings and timers

All on real processes on four cores, once each.

| Tried | Result |
|---|---|
| A busy node through `tar`, `cp -a`, `cp -al`, `touch`, `chmod`, `chown` and `flock`; on tmpfs, on a bind mount that is mounted again, and from overlayfs's lower layer | It served on |
| Its folder renamed, and at once linked to or renamed back | [It stopped](../bugs/node-stops-while-a-link-is-made.md). Fixed |
| `dd conv=notrunc` over its file | [Unnoticed](../bugs/busy-node-misses-an-overwrite.md). Fixed |
| 64 readouts × 3 batches × 4,096 fragments of 4 bytes | All saved. With the gateway frozen twice for 5 to 6 s, 14% ended in `UNKNOWN` or `NO_MAJORITY`, and no sender was closed as slow |
| A Python writer with 39 MiB for a gateway that is frozen for 8 s | No redial, and all saved |
| Bare orders from redis-py: 20 on one connection, and 100 on new ones | All `OK` |
| Two long-lived connections that take turns on one subdetector | 7 of 20 got `NO_MAJORITY`, [by design](../decisions/age-of-a-bare-order.md). A resend without a reconnect then finds the connection closed, also in `redis-cli`. An equal value, a span that doesn't overlap, and the first order after a rolling restart are refused too |
| Two archivers with `--move-to`, the target unmounted, one killed, then two movers and two replays | No file beneath the volume; 600 of 600 events right, 60 of them `REPLAYED` |
| A slow copy into a mover's folder; a link from it to its target | [A file was cut short](../bugs/mover-cuts-a-growing-file.md). Fixed |
| 168 endings of Python 3.10, 3.12 and 3.13: pools, executors, daemons, threads and signals, with all three start methods | Plain ones saved all. Four kinds lost what 0.9.1 saves: see below |
| 18 endings of C++ | The 14 that wait saved all. One was missing from the summary, while a forked helper held its socket, and one was listed falsely |
| A close while the gateway is frozen | [Listed as unclosed](../bugs/close-in-a-freeze-counts-as-unclosed.md). Fixed |
| A leave-out with `--through` and a put-back inside it, a readout 0.8 s late, and a killed node | All 3,800 fragments saved, and the right numbers of events whole, left out and filling |
| A timeout of 1.5 s through freezes of one, two and three nodes, and a kill of all; a leave-out through freezes of one and three | 8,400 of 8,400 events whole |
| The summary after a freeze or kill of all nodes | 6.0 s for a freeze of 6 s, and 11.0 s for an outage of about 11 s |
| The same for two nodes of three | [Omitted](../bugs/summary-omits-a-lost-majority.md). Fixed: 12.7 s for 16.6 s, as the signal rises after 3 s |
| Names with quotes, accents, a line break and 300 characters | Shown safely. `evbuf readouts` gave a lag of 0.8 s as 796 ms |
| A series of event numbers that rests while the buffer passes 75% | No `TOO_LATE` |

The four kinds of ending were a child's first writer made by a thread that outlives the child's function, a pool's task that lets asyncio reset SIGTERM,
one that makes its writer under a handler which it then takes away, and SIGTERM for a child whose writer another thread made. The summary listed every such writer.
The first two now save, and the two C++ records are right. The last two [are only recorded](../decisions/writers-endings.md).
Setting the handler again once a batch still lost fragments in one pool of nine. So each put in a child looks at it, which takes 3 µs on Python 3.10 and 0.1 µs on 3.13.

**Not tried:** NFS, automounters and TLS. The list of volumes is the user's and not the machine's. So with a shared home, a mount point of one machine is probably demanded on another.

## An obedient trigger had puts refused once

`LibrariesTest.aTriggerThatObeysTheBusySignal…` failed at `4e2d29ea` with 1,971 refusals, on 32 cores at a load of 90. It then passed 18 of 18 times on the busy machine, and 0.9.1 passed 12 of 12.
Its buffer fills in 3 s, and its nodes and gateway share one JVM, so a pause of that JVM hides the signal while the trigger goes on.
With a freeze of 1.2 s at 60% full, 2 of 12 runs had refusals (560 and 3,106), and 1 of 12 on 0.9.1 (8). So a pause is the likely cause, though that run's is not proved.
The larger counts may mean that a slight overshoot now costs more resends. The test's limits are unchanged.
