# Rates must survive a change of owner

The status takes event rates from the difference between two reports of a node's ledger. A ledger
belongs to the groups that the node owns, so a handover makes it jump. The first version skipped
such nodes and scaled up the others, assuming that only a few change at once.

That was wrong for small clusters. On five nodes under load, a node was frozen for 24 s and then
resumed. Rebalancing touched every node's groups, no node was left to scale up, and for two samples
the status said "Data is not flowing" while the buffer drained by several percent a second.

Such a node now falls back on its own counters, which don't move with a group: fragments divided by
the run's subdetectors, and finished events. They are not used all the time because they can't tell
a filter's delete from an archiver's, nor a built event from a half-built one, and the diagnosis of
a slow farm needs both.
