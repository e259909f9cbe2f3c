# A fence between the histories that a salvage forks

## The problem

A salvage of the controller forks history. Both sides go on counting groups, generations, runs and map versions, and every guard compared those numbers. Five bugs had that root:
[overwritten puts](../bugs/old-disks-overwrite-puts-after-a-salvage.md), [destroyed copies](../bugs/starting-a-recovered-disk-destroys-its-events.md), [a displaced heir](../bugs/earlier-heir-displaces-the-later.md),
[a stopped heir](../bugs/returning-node-shuts-the-heir-out.md) and [woken nodes](../bugs/woken-nodes-save-puts-after-a-salvage.md).

## The rules

1. **A disk that missed a salvage of the controller is never heard again, and never emptied.** That salvage begins a `Lineage`, numbered by the clock and [sealed](a-clients-word.md), and marks all absent nodes as lost. Maps, packets and calls carry it.
2. **Only two things cross the fence,** both from the later side: its map, or word that the other is shut out. A node gets the map only if the salvage listed it, and its own map is no newer than the one that was salvaged. So a survivor that went on with the former history is shut out too.
3. **The controller names every other heir before it starts,** with a generation above that of each earlier one. So the controller is salvaged first. The naming ends the group's earlier generations.
4. **A node that has been away asks before it serves.** It has been away after a start, or after 2 s of pause or silence. One node that has not been away can answer for all. Otherwise it waits up to 3 s for every node and seed that doesn't refuse the link.

## The options

These were weighed by reading. Only the chosen ones were built.

| Question | Rejected | Why |
|---|---|---|
| What keeps the histories apart? | Founding new groups in a later generation | It mends only the first two bugs |
| | A new cluster id | It stops every client, and leaves the old majority serving |
| | The time in the map's version | The version has no 32 bits to spare |
| What may a survivor say before it has the new map? | Anything, as in a reviewer's prototype | It may have died after the survey, and gone on with the old majority |
| What orders the heirs of another group? | Returning only once the map shows the generation | An heir that dies before that still outranks the next, half of the time |
| How does the heir get the newest map? | By asking the survivor that has it. This was built first | One cut link then blocked the salvage. The order now carries the map |
| What does a node withhold while it asks? | Raft's messages | Elections would start only afterwards |
| | Its replies | Pings would fail, and reads hold buffers |
| How long does it wait? | 5 s, at first | A restart of two nodes beside a dead one then outlasted a call's deadline |

**A wrong guess.** The salvaged version was first taken from the heir's cached map. But a deposed owner of the controller applies its last edit as it becomes the heir, and spreads it. The other survivor then had a newer map, and was shut out.

## The cost

- A node that missed a salvage of the controller must be dumped and emptied. `--group 0` no longer lets stopped groups return.
- No group is salvaged while the controller has no owner, or while its heir can't reach that owner.
- If all running nodes start or wake together beside one that is silent, they serve up to 3 s later. Any other start or pause costs one round trip.
- A new client waits up to 250 ms for a silent seed. One that calls a node with a later lineage stops it from serving.
- Each packet and call is 8 bytes longer.

## What can't be had

- **An old majority that reaches no current node** serves clients that have the old map. [The proof](../bugs/cut-off-majority-serves-after-a-salvage.md) also covers the bound on the wait.
- **Two heirs of the controller that never met** are [ordered by their clocks](../bugs/wrong-clock-picks-the-earlier-heir.md).
- **A run that no survivor knows** [can't be named](../bugs/salvage-cannot-name-an-unknown-run.md).

## The checks

`RandomSalvageScenarioTest` never grew the cluster, salvaged twice or put afterwards, and it returned the absent one at a time. It now does the first three, and returns them all at once while puts go on.
Each saved fragment must be readable if a survivor had it or it was put since, and otherwise be in a dump if any disk has it. The simulator's rules tell lineages apart, and a salvage excuses only the runs from before it.

The changed order of salvages also showed that [a left-out replica could free the last copy](../bugs/left-out-replica-frees-the-last-copy.md).
