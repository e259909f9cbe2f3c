# What a share of the benchmark records

**Problem.** `halden` makes 24 million events and 960 million fragments on some 200 load machines. Their records have to
be collected in one go, about 60 MB, and still account for every event. A time for each put would be gigabytes, and a
full record of each claim (about 30 bytes) 700 MB.

**Options.**

| | Size | Why not |
|---|---|---|
| Everything, in columns | over 1 GB | Too large |
| Check on each machine, send verdicts | tiny | An event's puts and claims are on different machines, so nothing about fencing or loss can be checked locally |
| Sums or hashes of the finished events | tiny | Says that something is wrong, and not which event |
| Exceptions in full, the ordinary case as one bit | below | Chosen |

**Choice.** The seed fixes every key, size and due time, so a put that was saved needs no entry. A claim that was the
event's first, was complete and intact and ended in an accepted delete or keep needs no times either: it was the first and
the last in its queue, so the mere existence of another claim is a violation. Range reads are planned from the seed too,
so every worker knows which events a scanner will look at, and records those with times.

The first idea for acknowledgements was to list the slow puts. That has no bound in an overload, which is just when the
record matters. A time for each cell of consecutive puts has a fixed size whatever happens, and errs only toward missing
a violation. A run on one machine uses the same code with cells of one put and every event sampled, so there is one checker.

**Measured** on a made-up `halden` history in 200 shares (log-normal put waits around 40 ms, 1% kept):

| Events in a claim | All records | Largest | Reading and checking |
|---|---|---|---|
| 1, the worst case | 58 MB | 317 KB | 3.9 s |
| 8 | 28 MB | 166 KB | 3.7 s |

Making a payload takes one multiplication for 8 bytes: 6.5 GB/s on a core, and 10 GB/s to check. Slices of a random pool
would be as fast, but two fragments could then be equal, or be compressed against each other.

**Faults on the disk.** Copying a live 16 GB disk for `rollback` would take longer than the 5 s until it is needed, and
stopping the node for the copy would be a second fault. So from the chosen instant the node saves what each write replaces,
and the benchmark plays that backwards. For `power_loss`, SIGKILL is not enough even with direct I/O, since the writes
are in the device by then: they are held in the process until the fsync.

**Sockets.** The plan was one JVM for all of `storm`'s 2,000 workers, counting on six or seven links each. Workers that
start together, or chase a backlog, look at most of the 50 nodes (about 35 links each), and a hard limit of 20,000 open
files was gone within a second; the run then hung, with nothing to show the cause. Real workers each have a process, so the
benchmark now runs as many shares as it takes for every client to reach every node, and stops with a message if it still
runs out.
