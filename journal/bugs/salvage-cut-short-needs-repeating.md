# If an heir dies as its salvage begins, the group stays stopped though all its nodes return

Status: open

Harm: stall

Meanwhile: Start the nodes, and run `evbuf cluster salvage` again, as the command and the status say. What any of them has is kept, in the group or set aside.

The operator's tester, a model, found it, by pausing the controller for half a second. The heir was killed after it had asked to be named, and before it began. The command ended in doubt. All three nodes came back on their own disks, and the group refused every call until a second salvage, after which all 140 events were there.

**The cause.** The naming ends the group's earlier generations, since nobody can tell a silent heir from one that has begun. The order is only in the heir's memory, so after a restart it doesn't begin.

**What was weighed, and not built.**

- The heir could renounce its naming. But one that had begun, and whose disk was then rolled back, would do so too, and the old majority would serve beside the new one. The other members may also have given up their logs by then.
- The heir could save the order first, and carry it out after its restart. It would then go on from its own log, though the nodes with newer ones are back, and their events would be set aside. A second command picks the newest log, so it loses less.

`CutShortSalvageScenarioTest.theGroupServesOnceAllItsNodesAreBack` shows it.
