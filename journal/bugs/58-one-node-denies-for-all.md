# 58. One node's refusal of a link ends good calls in `DENIED`

Status: fixed

**Found by** the archive tester, a model, with outdated credentials; a second tester, also a model, showed it with a node of an earlier version.

**How it showed.** One of three nodes came back with the credentials that had been replaced meanwhile. Every claim got `DENIED`, archivers and worker loops ended, and
new gateways denied their first puts.

**Cause.** Four places in the client took a refused handshake as the cluster's answer.

**Fix.** `NodeConnection` reports a refused handshake as an unreachable node, unless `Standing` finds that most seeds, or most nodes of the map, deny the client and no other
answers. So the four places needed no change. One denial beside nodes that are down is `NO_MAJORITY`, with the denial in its message.

**What failed.** At first a client that all nodes denied after its links broke got `NO_MAJORITY`: it waited to hear its seeds ([34](34-old-nodes-capture-clients.md)), which it never would.
`PutRefusalTest` had demanded `DENIED` from a single node's refusal. It now has every node deny, and asserts the same answers.

**Cost.** Wrong credentials take one round of handshakes longer to be told.

**Tests.** `OneBadNodeTest` (four cases).
