# The slowest single calls

Two calls stood out in `CallTimes`: a wide scan ran at about 600 MB/s, and closing a run took 106 ms.

**Scans.** A profile showed the client and the nodes each idle most of the time. A range of 64 events is 5 MB. The scan read
0.7 MB ahead from each of 16 groups, and fetched the rest of a range in up to three trips in turn. Now it learns how much a group
gives before the next one's turn, and tops up the next few groups' buffers to that. 160 MB of 2 KB fragments on three nodes,
the last ten of 25 scans, on shared cores:

| | ms |
|---|---|
| Before | 201-256, and 138-239 |
| Topped up in pages of 4 MB | 93-153 |
| ... of 2 MB | 80-168 |
| ... of 1 MB (chosen) | 73-100 |
| ... of 0.5 MB | 72-135 |

With 1 MB fragments nothing changed: a range is then 256 MB from one group, whose pages must come in turn, since each
starts after the last key of the one before.

**Closing** waited for an even tick to notice that a group had closed, and for one more to report it. It takes 54 ms now, which is the
least time between a node's reports. That limit protects the controller of a large cluster, and stays.

**The command line** was not changed; [the launcher](../decisions/launcher.md) has what was tried.
