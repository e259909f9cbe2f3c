# A former majority that reaches no current node saves puts that the cluster never gets

Status: limit

This is what remains of [a bug](woken-nodes-save-puts-after-a-salvage.md) that the tester of the operator's tools, a model, found.

Nodes that a salvage went on without may still be a majority of a group. While none of the current nodes answers them, for 3 s after they start or wake or at any time behind a cut, they serve clients that have the old map. They stop [for good](shut-out-node-forgets-it.md) at first contact, and keep their disks, so a dump has those puts. A client that has the new map is safe, and [its first call stops them](new-client-takes-a-former-majoritys-map.md) until they restart.

**Why no fix exists.** Take nodes A, B and C, and a client that has had no word from C since the salvage. In one history C has died. In another, C is cut off or slow, and an operator has salvaged on it. Until a packet of C's arrives, A, B and the client see the same in both.
In the first they must save the put, since any minority may crash. So they do in the second. A longer wait, by the nodes or the client, only moves the bound, and a lease from the controller would stop open runs while it is down.

So the command says to start no absent node while it can't reach the others.
