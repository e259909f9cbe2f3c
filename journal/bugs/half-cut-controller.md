# A controller that was cut from some nodes took them for dead

Status: fixed

**Found by** the tester of the promises, a model.

**How it showed.** Of five nodes, the controller's owner lost its links to two. Every group served. But no run could close or be discarded, the status said that groups
lacked a majority, and a new run got few groups. On larger clusters the healthy nodes were replaced.

**Cause.** Reports went only straight to the controller. [The fix for one link](71-close-with-a-cut-link.md) needed another member of each group to be heard.

**Fix.** The controller says when it has taken a report. A node whose reports it doesn't take sends them through its neighbours too, over four links at most (`ReportRelay`).
A neighbour passes on nothing of a node that it finds sick, so a sick node is replaced as before. So is one that has lost most of its neighbours, unless it owns a group
of which no other member reaches the controller.

**Not chosen.** Handing the role over fails where every member lacks some link, and two such members would pass it back and forth.

**A wrong guess.** At first every owner's report went round. A node that reached one neighbour then stayed for good, as it owned a group with that one.

**Cost.** Four bytes in each packet between nodes. A close needs every group's word, so it waits for one that has no path at all to the controller.

**Of the same kind** were [missing copies](cut-link-keeps-copies-away.md) and [nodes without neighbours](node-without-neighbours-passes-for-dead.md).

**Test.** `HalfCutControllerScenarioTest`.
