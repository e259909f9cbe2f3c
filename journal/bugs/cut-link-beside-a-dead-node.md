# A group stopped if one member was dead and the other two were cut from each other

Status: fixed

**Found by** a script of the tester of other testers' leads, a model.

**How it showed.** Of five nodes, two were cut from each other and a third was killed. After 100 s, four groups still had the dead node as a voter.

**Cause.** Votes and entries went only straight from one member to another. The two living members are a majority, and both reach the other nodes, but couldn't elect an owner.

**Fix.** A node that has had no majority of a group within direct reach for 5 s wraps its packets for the missing voters, and gives them to a third node (`PeerDetours`). It tries its neighbours in turn until the other end says that they arrive.
The other end takes them only if it lacks a majority too. Packets may be lost, repeated or reordered anyway, so no safety rule changes. A cut of one direction, or of the data links alone, is handled alike.

[The two objections](../decisions/cut-links.md) to such a detour are met like this:

- The third node needs no back-pressure. It drops data while its own link is full, and the owner sends that again.
- The detour does hide the cut. But it is used only while a group can't do without it, and each node still tests the direct links.

**Cost.** The third node carries the pair's traffic until the repair ends. A node beside two dead ones sends its few packets for them to a neighbour too, which drops them.

**Tests.** In `CutLinkScenarioTest`: `aGroupIsRepairedThoughItsTwoLivingMembersAreCutFromEachOther`, `itServesMeanwhileAndLeavesTheDetourOnceTheLinkWorks`, and `aRepairEnds`, which now leaves out no group.
