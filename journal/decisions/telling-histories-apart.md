# Telling two histories of a group apart

## The problem

A machine that is restored with its memory [can't know it](../bugs/snapshot-with-memory-forks-a-group.md), and may go on with a node that was away. The third node then returns with the only copy of what was saved in between.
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

Each is a comparison of committed entries, so none can be a false alarm. At first the record [had gaps](#closing-the-gaps).

The owner writes the digest into the entry. So followers compute nothing, and entries of older formats need no migration: theirs is a hash of their index and term, which every replica has.
Changes of era stay in the state, for forks from before the upgrade and for an untrusted disk, whose digests may be unreadable.

## Closing the gaps

The argument above took three things for granted, and [a short fork could slip through each](../bugs/fork-outlasts-its-evidence.md).

- **That C's return is recorded before it saves anything.** The call came at the next tick, and only once the last one had committed. Now it is written at C's first matching acknowledgement, and what C holds counts only with it. That costs one more sync, and only where a commit needs a member that was absent.
- **That the trail reaches back.** A restart or a new state began with no digests. Now `RaftState` has those of the entries that some member may lack, up to 1,024. A burst could also outrun the tick, so the owner checks after each 256 entries too.
- **That the record is still there.** It kept four trails, and now keeps as many as fit 4,096 digests, of 64 nodes. It now says when it has given up what a replica needs, and that replica is set aside if it holds events.

| Option | Verdict |
|---|---|
| Set aside wherever a trail is too short | [A quarter of all state installs](dropped-puts.md#where-the-roll-calls-cant-tell) would be in doubt. But a whole trail reaches back to C's last word, so a log that ends before it ends before any fork. Only a trail that was given up is a reason for doubt |
| Keep what such a replica gives up, as dropped puts | On paper only. Ordinary returns would fill the 80th of the file with finished events, and a real loss would be neither told from them nor sure of its room |
| Always save the last 1,024 digests | The first form. A manifest is charged to no reserve, and this added 4 KB for each replica. Digests of what all members hold prove nothing, so they go |
| Keep four trails, and set aside beyond them | Built first. No replica was set aside for that in 200 seeds, though a misread log first suggested one. But four leavers are few for a node that is down during a resize. Most trails are short, so the same room holds many more |
| Keep every leaver's trail | 256 KB for a group, and 64 nodes would still be a bound |

One wrong guess: an absent member was first not counted for the very call that names it absent. Then nobody who had missed a vote could help to commit a term's first entry, which three unit tests caught. That call is safe, since committing it is what leaves the evidence.

320 seeds passed with four trails, as did the scenarios of rollbacks, salvages, restarts and failovers. With the bound on digests, only `TwoHistoriesScenarioTest` and 16 seeds were run. Nothing was measured on real processes.

Comparing a state's events is now needed only for forks from before this change, or to report two histories where a replica would be set aside.

## Testing a snapshot of memory

The simulator can't copy a running node. But two simulations with one seed are the same up to the moment that the test treats them differently, so the second is the first one's snapshot. The test carries the holder's disk across.
