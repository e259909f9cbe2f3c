# Telling two histories of a group apart

## The problem

A machine that is restored with its memory [can't know it](bugs/snapshot-with-memory-forks-a-group.md), and may go on with a node that was away. The third node then returns with the only copy of what was saved in between.
It must see that the group's log is not its own, however long either has become. A false alarm stops a healthy group, so only positive evidence may count.

## The options

All were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Remember more changes of term | Both histories can use one term, and then this sees nothing |
| A random id for each term | A machine that resumes as the owner keeps its id, and the state of its random numbers |
| A running digest alone | Exact while the owner still has the holder's last entry. It can't keep a digest of every entry for ever |
| Digests near the last index that each member acknowledged | The first guess. It fails if the holder was away at the snapshot, and returned only in the first history. The second then has no reason to remember the place of the fork |
| Record how much each member may have been sent | A deposed owner may have sent more than its successor knows, so it raises false alarms |
| Compare the events before a state replaces them | A finished event is soon forgotten, and claims, rulings and the map are no events. It was [added later](dropped-puts.md#where-the-roll-calls-cant-tell), for what roll calls miss |
| A running digest, and roll calls in the log | Chosen |

## Why it is enough

Say C holds the first history, and the second goes on without it. If the owner still has C's last committed index, the digests decide. Otherwise the second history has called C absent, at some index k.

- C has committed k. If the histories parted before k, C has another roll call of its own than that one. If they parted after it, C came back in the first, and has that later roll call.
- C has not committed k. The fork came after C's last word to the owner, and the trail reaches back that far. A new term calls C absent in its first entry, so there the fork is k itself.

Each is a comparison of committed entries, so none can be a false alarm. [What the record can miss](bugs/fork-outlasts-its-evidence.md) is listed apart.

The owner writes the digest into the entry. So followers compute nothing, and entries of older formats need no migration: theirs is a hash of their index and term, which every replica has.
Changes of era stay in the state, for forks from before the upgrade and for an untrusted disk, whose digests may be unreadable.

## Testing a snapshot of memory

The simulator can't copy a running node. But two simulations with one seed are the same up to the moment that the test treats them differently, so the second is the first one's snapshot. The test carries the holder's disk across.
