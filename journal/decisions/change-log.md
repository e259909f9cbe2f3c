# Logs come from comparing snapshots

After 30 runs, a full buffer, kills, a drain and 64 quarantines, all the logs together held two lines.

| Option | For | Against |
|---|---|---|
| A log call wherever state changes | Exact times, and causes that only the code there knows | It writes on the event loop, and three times for a replicated change. Each site needs its own guard against floods. No site knows "the farm is too slow". |
| Conditions stored in the controller's log | They survive everything | A new stored record, and nothing can be written just when the majority is lost |
| **A thread compares the node's snapshots once a second** | Few lines whatever happens. The controller's leader runs the status's own diagnosis, so log and page agree. | Times are good to a second, and a change that is undone within one is missed |

The map keeps every run and the counters keep every refusal, so short runs and short refusals are still
told. In a model of 500 nodes, 200 going down and coming back make six lines on the leader and none on
a bystander. A condition ends after 5 s of absence, so a buffer that is full every other second is one.

A first trial on real nodes showed a fault of the status itself: lending a group to a faster node read
as "electing an owner" and "short of a copy" for a second. Nodes now say which groups have just changed
owner, and for 2 s those are judged by their replicas' own reports.

What is lost: a change in the last second of a leader that is killed (the end of a drain, in that
trial), and why a group changed its owner, which must be read from the leader's lines beside it. The
page's list lives in `evbuf web`, so it outlasts the cluster but not that process.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

An end is logged once the condition has stayed away for 5 s, so one that flaps is told once. A new
owner of the controller says so, and repeats the conditions that still hold.

A node, a gateway, an archiver and `evbuf web` never wait for the reader of their output. If it stalls, they keep the newest 2 MiB and drop older lines.
`Lines dropped here`, with their number, then marks the gap, as it does after the log's disk was full. An exit waits up to 2 s for each stream.
The Java client calls its program's SLF4J logger in the same way, from the thread `evbuf-log`.
