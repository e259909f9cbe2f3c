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
