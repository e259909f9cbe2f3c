# A group stops if one member is dead and the other two are cut from each other

Status: open

Harm: stall

Meanwhile: Mend the link, or bring the node back.

**Found by** a script of the tester of other testers' leads, a model.

**How it shows.** Of five nodes, two were cut from each other and a third was killed. After 100 s, four groups still had the dead node as a voter.

**Cause.** Votes and entries go only straight from one member to another. The two living members are a majority, and both reach the other nodes, but can't elect an owner.

**Left to try.** [Sending their packets through a third node](../cut-links.md).

**Test.** `CutLinkScenarioTest.aGroupIsRepairedThoughItsTwoLivingMembersAreCutFromEachOther`.
