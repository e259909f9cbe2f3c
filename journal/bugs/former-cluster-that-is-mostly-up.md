# A former cluster with most of its nodes, or most of a client's seeds, still serves that client

Status: limit

**Found by** the fixer of [the wider bug](former-cluster-confirms-puts.md), a model.

**How it shows.** By reasoning: only a minority is emptied and formed anew, and it is out of reach while the rest run with their old folders. Those confirm puts. So do any survivors of a former cluster that had been salvaged, since a salvage lets a minority serve.

**Cause.** The old nodes have never heard of the new cluster.

**Why no fix exists.** Every message that the client gets is the same as if the emptied nodes had merely failed, and then it must be served.
