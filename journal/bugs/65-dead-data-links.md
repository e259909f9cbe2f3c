# 65. An owner whose data links are dead keeps its groups

Status: fixed

**Found by** the replication tester, a model.

**How it showed.** A stateful firewall forgot the nodes' idle data links between fills, and then every put ended in `UNKNOWN`. With one node's large packets dropped, its groups stopped for good.

**Cause.** Heartbeats have a link of their own, and only they were watched. An open link counted as one that delivers.

**Fix.** Each packet says how many packets its sender has had on the receiver's two links (`LinkWatch`). A link on which that count stands still for 3 s, while the peer is heard, is dialled again.
An idle data link carries an empty packet each second. An owner steps down if its majority has taken no entry for 4 s *and* its data links to them have stalled, and doesn't stand while they are.
So followers that are full or slow depose nobody. A stalled link is probed with 10 KB, or a path that drops only large packets would seem mended and the groups would return to it.

**What failed.** A packet for "whoever is at this address" carries no counts. Taking its zeros for news hid every stall from a node that searches for the controller.

**Cost.** About 4 bytes a packet, and one packet a second to each neighbour on an idle data link. Dead data links stop their groups for 3 to 5 s.

**Tests.** `SickNodeScenarioTest`: the three on data links and large packets. `followersThatAreAllSlowDeposeNoOwner` guards the other side.
