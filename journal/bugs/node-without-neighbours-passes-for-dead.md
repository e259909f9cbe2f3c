# One cut link made a node without neighbours pass for dead

Status: fixed

**Found by** `CutLinkScenarioTest.aDrainEnds`, with one replica.

**How it showed.** A node that was cut from the controller's owner was never drained. A new node behind such a cut never joined.

**Cause.** Only nodes that share a group passed each other's reports on. A new node shares none, and nor does any node where groups have one replica.

**Fix.** A node with fewer than two neighbours also asks the controller's members. They keep in touch with it for 5 s before they pass anything on, so that a sick node still goes unheard.

**Cost.** Such a node is unheard for about 7 s after the cut. Repair would begin after 10.

**Test.** That one. It failed on three links of six.
