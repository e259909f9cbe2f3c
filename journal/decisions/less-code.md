# Three things that seemed to be written more than once

A review of 0.9.1 found four estimates of a link's pace, four ways to spread news, and a log queue that a library also offers. Less of that was repetition than the names suggested.
The rule was less code and no weaker behaviour. Lines are those of the product's files that changed.

| Change | Lines before | After |
|---|--:|--:|
| The client alone paces claims (`70505706`) | 872 | 827 |
| One gossip sends the news (`5e2e85e7`) | 2,533 | 2,514 |
| One copy of a workload's fields | 294 | 270 |
| A library's appender: not taken | 236 | 236 |

## A link's pace

The archiver's `ClaimPacer` came before the client's `ClaimWindow`, and both timed the same replies. Simply deleting it was worse.
These are single runs on a busy machine: three nodes, an archiver, and a proxy between them that passes so much. The times include up to 5 s for the last file.

| Archiver | 200 x 80 KB at 4 Mbit/s | 36 x 900 KB at 12 Mbit/s |
|---|---|---|
| With `ClaimPacer` | 34.8 and 36.4 s, 16.0 MB | 24.9 s, 4 files |
| Always 16 claims of 48 events | 41.6 s, 17.8 MB, a warning | 23.5 s, 7 files, 2 warnings |
| A lone first claim, and a first window of 512 KiB | 35.3 s, 16.0 MB | 28.8 s, 6 files, 2 warnings |
| **Taken:** that, and only the last claim to fail causes a pause | 36.4 s, 16.0 MB | 27.3 s, 4 files |

The client's first window of 16 MiB suits filters, but is longer than a lease on such a link, so events came twice. The kept queue now starts at the least window, which doubles with each round trip if the link allows.
That costs every client of that queue a few round trips at its start. An archiver's rate on a fast link was not timed again.
And 16 claims for large events wait past their deadlines for room, which the archiver took for a failing cluster: it warned, paused, and wrote small files.

`LinkQueue` stays, because it watches the other direction, and one socket. `PagePacer` stays too. A page is larger than a slow link's whole window, and its deadline starts with its call,
so it must wait before the call. In the client's window it would wait within its deadline. That was reasoned, not tried.

## News

`StoppedGroups` already travelled in `BusyGossip`'s message. The real copy was newer than the review: a run's share had the same arithmetic of hops as a node's fill. Both now use `Level`.
`NewsRelay` was general, but had one user left. Its state is now `FailureGossip`, and `BusyGossip` alone knows the links, and sends and hears on them.
No byte of any message changed: 16 of 16 seeds gave the same digest of all frames as before.

Failures keep a message of their own. They are told once, while a level is repeated until it ends, and a new field would have changed the nodes' protocol to save about ten lines.
`ReportRelay` spreads nothing. It routes one large report to one node, which gossip would carry to all 500.

## The log

Logback 1.6.8's `AsyncAppenderBase` was tried with `neverBlock` and room for 10,000 lines. Its reader stalled for 100,000 lines and a last, fatal one, and then read again before the exit.

| | Logback, in 3 runs of 3 | `LogQueue`, by design |
|---|---|---|
| A full queue drops | The newest, so the fatal line was lost | The oldest |
| The loss is reported | No | With a count, in its place |
| A line after the stop, as from another shutdown hook | Lost | Written |
| The bound | Lines | Bytes |

It also took 65 to 82 ms to start on that busy machine, and 654 KB. Mending the first three rows needs most of `LogQueue`'s 104 lines around it.
And the Java client needs the queue too, so it would bring a version of Logback into programs that have their own. Log4j was not tried.

## Pasted code

A search for six or more shared lines found 668 pairs, of which 620 are alike only in shape. Outside the core, the largest exact ones are declarations of options whose help differs, lists of a record's fields, and the set-ups of tests.
Only `Workload` was worth folding: four methods each listed all its fields. `ScratchFile` repeats `ChannelFile`'s loop of four lines, in another module, and was left.
