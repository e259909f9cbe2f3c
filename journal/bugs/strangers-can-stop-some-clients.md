# A stranger at most of a client's seeds, or at the client's own address, can keep it out

Status: limit

**Found by** an audit of the journal, a model. A tester had shown the first case, in [another bug](silent-seed-of-a-new-cluster.md).

**How it shows.**

- Whoever answers at most seeds' addresses can refuse the client in another cluster's name. That lasts until the client's own nodes answer there again.
- A caller that stalls 1,024 key exchanges keeps out others at its address.
- Anyone who can dial a node learns the cluster's id, from its refusal.

**Why no fix exists.** A cluster that was formed anew with other credentials shares no secret with the client, so it can prove nothing to it, and a stranger can send the same bytes. The client must stop for that cluster, also once it has fallen silent, or old nodes would [confirm its puts](old-majority-beside-other-credentials.md). For the same reason the refusal must name its cluster to a caller that has proved nothing.

Until a key exchange ends, a node knows only the caller's address. Its places are finite, so [any rule](22-strangers-block-new-links.md) that frees one from a stalled caller frees it from a slow real one at that address too.
