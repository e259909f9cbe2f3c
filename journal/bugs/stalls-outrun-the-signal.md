# An obedient trigger had puts refused after the disks or a gateway had stalled

Status: fixed

**Found by** three testers, all models, on crowded cores, and once by `TutorialIT`, with 4,692 refusals. None could repeat it at will. A fixer, a model, then did.

**How it showed.** A trigger put 16 MB/s into three real nodes of 128M, with no farm, and obeyed the signal. A fault began at a fill of 45 to 75%.

| Fault | Fills with refusals, of 5 | Most refusals | Fills with refusals, after the fix |
|---|--:|--:|--:|
| Every node's sync takes 2.5 s | 5 | 4,058 | 0 |
| The readouts' gateway freezes for 2.5 s | 4 | 2,898 | 0 |

Nodes that ran only 3% of the time had refusals in 1 fill of 5 before, and in 0 to 2 after. That is far beyond the promise, which ends at 2.5 times what the cluster can save.

The tutorial's own case can't be replayed. Its readout is up to a second ahead, which is 200 events, and its refusals are those of 117. That CI run had disk stalls of 5 s.

**Cause.** The signal led by a second of the fill's growth. A stall stops that growth, and so takes the lead away just as the backlog builds up.
The nodes still answered the trigger, and `OVERLOADED` never rose since it goes by puts that have arrived or ended.

**Fix.** A node asks its readouts five times a second how long their puts have waited while none was saved, and [how many bytes those are](stuck-puts-pause-an-empty-buffer.md) (`LateReadouts`). One that is over 0.4 s behind, or doesn't answer, is taken to have been triggered at its usual pace meanwhile, and for a second more.
That counts toward the fill of the run's share, and [as far as that has room](silent-share-pauses-other-runs.md) toward the node's. A pace is measured against the readout's own progress, and not while the signal is up. So neither a backlog nor a pause lowers it.

**What failed.** A first version asked only once. On those starved nodes an answer was lost, probably refused among thousands of calls, and the signal stayed up on an empty buffer. Answers are now never refused, and the question is repeated each second.

A tester of the fix, a model, then cut a gateway from one node. Its puts went another way, but its old link stayed open there, and held the signal up for 30 s on an empty buffer.
So a silent link was made to count only while every neighbour that had readouts missed one too, and no other link answered for the same readouts' names. The test for that showed one more fault: the repeated question passed for a sign of life, so a client never gave up a link on which only its own calls were lost.

Both conditions were too loose, as the same tester showed with a gateway that froze for 12 s. A neighbour said that it heard all if it asked nobody, or had only other readouts' puts. And two unnamed Redis clients on one host passed for one that had moved.
Now a node says when it misses a readout. Its neighbours then ask every client that has greeted them, whether or not it has put there, and vouch only if all answer. A name has moved only if it came on its new link after the old one's last put.

| Four real nodes, and a freeze of 12 s | Fills with refusals, before | After |
|---|--:|--:|
| One readout, whose ranges last 3 s | 1 of 3 | 0 of 4 |
| Beside a readout of another run | 2 of 2 | 0 of 3 |
| Beside a second unnamed client, with short ranges | 2 of 2 | 0 of 2 |

**Rejected,** on paper.

- A longer lead. A stall may begin before any growth shows, and a farm that keeps up hides all growth.
- Taking any drop in the arrivals for a lag. It needs no message, but a trigger that stops by itself would raise the signal on a half-empty buffer.
- Going by reported bytes alone. A silent readout reports none, and a gateway doesn't know what its writers hold.
- Telling the neighbours which names are heard. That lengthens every packet, and names are not unique.

**Cost.** Two small messages, five times a second, between each node and readout, but only while 30 s of puts would fill the node or a share, and that is under 90% full. So a buffer of ten minutes sends none. While a node misses a readout, its neighbours ask all their readouts, and the controller's owner its workers too.
On a small buffer, a readout's machine that dies silently may raise the signal for up to 30 s. So may a link that its readout has left, if each neighbour has a silent link of some other client, or if the readout has moved to a gateway that already had its name. Each packet between nodes has one more flag. Puts to a stopped group may raise it too, if their client has nothing else saved: until their first deadline, or for as long as they are a third of the room that is left. Each put's batch updates one sum at its owner, and one set in its client.

A backlog that no linked client knows of, or a silent link that is wrongly taken to be left, is [another bug](lagging-readout-outruns-the-signal.md).

**Tests.** `SignalsLeadScenarioTest`, from `itAllowsForWhatIsTriggeredWhileAllDisksStall` on. Seven of its cases fail without the fix. `SilentReadoutScenarioTest` has wide ranges and a second readout, and three of its cases fail with the loose conditions.
