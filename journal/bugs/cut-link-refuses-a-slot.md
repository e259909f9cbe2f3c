# One cut link made a healthy group refuse all its new events

Status: fixed

**Found by** the tester of placement, a model.

**How it showed.** Of seven nodes, two were cut from each other. One owned a home, and the other both its judges. For as long as the cut lasted, 1.8% of all puts got `NO_MAJORITY`, with no busy signal.

**Cause.** An unanswered question went to every member of the judge's group, but the answer only straight back. With one replica, no follower could pass either on.

**Fix.** A question that was passed on is answered by every way. A group of one is reached through the other nodes in turn. [Cut links](../decisions/cut-links.md) has the options.

**Cost.** Under a cut, a ruling that was not foreseen takes 150 ms longer.

**Test.** `CutLinkScenarioTest.everySlotSavesNewRanges` cuts each link in turn. Four of its five cases failed before. The one with one replica passed before too, so that part of the fix is only reasoned.
