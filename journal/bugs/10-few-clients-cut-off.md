# 10. A readout that alone can't reach an owner stays cut off from its groups

Status: fixed

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** With one readout's link to one of three nodes cut, a third of its puts failed for as long as the cut lasted, and those events stayed incomplete.

**Cause.** A put went only to its group's owner, and a group moves only if most of its readouts complain. Moving it for one readout would let one bad link steer the cluster, and two readouts with different cuts could never both be served.

**Fix.** The link is passed on, not the put. After 1 s of trouble the client asks a peer of the node whether it hears that node. If it does so for 2 s, and direct dials still fail, the client opens a link to the peer, which joins it
to one that it dials in the client's role (`Detour`, `Forwarder`). The owner sees an ordinary client. So roles, credit, shedding, announcements and the bounds on memory work as they did, and so do reads, claims and verdicts.
No call goes on a new link until the owner has answered on it, and the peer never answers or repeats one, so a refusal still means that nothing was done. A direct link is tried every 5 s.

**What failed.**
- At first detours ended the complaints by which an owner that most readouts can't reach lends its groups, so all their puts went the long way. The owner now counts the readouts that come by a detour.
- A farm whose nodes were all slow dialled more nodes, to ask about each. A client now dials a peer for that only if some node answers it.

**A cost that stays.** A client goes back to a direct link only when no answer is due, so one that never pauses keeps its detour. A path that passes pings and loses only large packets was [not noticed at first](client-loses-large-packets.md).

**Cost.** Calls wait 3 s at the start of a cut, and then cross the peer. A healthy call costs a node one test of an empty map. Each client that wants a dead node asks a peer about it twice a second.

**Tests.** `UnreachableOwnerScenarioTest`, `ForwardingTest`, `RoleCertificatesTest`, `BoundsTest`.
