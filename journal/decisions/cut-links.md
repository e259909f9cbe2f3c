# Cut links

**The problem.** Two nodes can't reach each other, and each reaches all the rest. Testers showed three lasting results on real processes: [a slot refused its new events](../bugs/cut-link-refuses-a-slot.md), [last copies never came, and drains never ended](../bugs/cut-link-keeps-copies-away.md).
No seed had shown them, since the simulator's lasting faults hit whole nodes. `CutLinkScenarioTest` now cuts each link in turn, and 16 of its 18 cases failed.

**Options.** Only the last was built at first, so the others have no numbers.

| Option | For | Against |
|---|---|---|
| Send any packet through a third node | One rule for all messages. It would also serve a group that has a cut and a dead member | The third node needs its own back-pressure. Each node judges sick and slow peers by their direct links, and a detour hides or falsifies those figures |
| Move replicas, so that no group spans the cut | Owners stay balanced | It copies data, and three nodes have nowhere to move it |
| Give each group to the member that reaches the others | Moves no data. Nodes already tell each other whom they miss | That member owns more groups. Messages between groups need their own way round |

**Rulings.** A trial sent every answer to all members, which triples the answers of a healthy cluster. Now an answer takes every way only after its question was passed on.
Answers must not set that mark themselves, or two groups would keep each other on the detour for good.

**With one replica** no other member can take a group, so the controller has to choose another new node. Reports name the members that a node misses.
A link counts as cut once both its ends have reported for 5 s, and is remembered for a minute, since nodes that share no group stop testing it.

**A wrong guess.** That seemed to be all, but drains with one replica still hung: [the node passed for dead](../bugs/node-without-neighbours-passes-for-dead.md).

**A consequence.** `cluster wait` used to wait under a cut only because copies were missing. Now they come, so it has to look at the links itself.

**Two faults.** A group of three whose only two living members are cut from each other [needs the first option](../bugs/cut-link-beside-a-dead-node.md). It was built later, for that case alone.
