# Archiving by stream, and replay

## Choosing a stream

A group keeps one list of kept events for each run, and an event may be in 16 streams.

| Option | Verdict |
|---|---|
| The archiver gives back what it doesn't want | Two log entries for each unwanted event, and it comes to the front again |
| A list for each stream | Up to 16 pairs of links in an event, and the index is what fills a node's heap |
| Walk the run's list at each claim | A rare stream's archiver walks the others' whole backlog every time, on the node's loop |
| Walk it once, and remember how far each choice of streams got | Chosen. It costs nothing for each event, and nothing unless a claim names streams |

These were weighed by their costs, and only the last was built.

## Replay

A replay is an ordinary readout, so nodes have nothing new and a repeat is safe. Events keep their numbers, which is why one replay takes one
run's files. It reads with jHDF, although [we write the files ourselves](archive-files.md): users compress them with `h5repack`, and reading
those takes chunk indexes and filters.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

- A replay takes files or folders, compressed or not, though SZIP must first be converted with `h5repack`. They must all be of one other run, with as many subdetectors as the new one.
- An event that several files hold is put once, with the fragments of them all. Two values for one fragment stop the replay. Streams and results are not replayed.
- An event that lacks fragments is marked incomplete: `REPLAYED`, or `MARKED` if any of the files is a dump's.
- It puts events roughly in the order of their numbers, and waits while the busy signal is up.
- It refuses a file whose event numbers or states are damaged, and stops at a fragment whose CRC is wrong.
- A replay that was cut short can be repeated. If the run has meanwhile marked an event incomplete, or can no longer tell whether it has had one, the replay puts all others and then fails with their count.
- A run doesn't remember what its finished events lacked. So a replay that meets finished events also fails if the run has incomplete ones from before, unless they are all `REPLAYED` and no file is a dump's.
