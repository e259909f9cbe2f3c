# Whoever has a role's key has all its rights, until the set is replaced

Status: limit

**Found by** an audit of the journal, a model.

**How it shows.** By reasoning: one holder of a role's file can't be shut out alone, and a holder of `node.credentials` can change any data.

**Why no fix exists.** All holders of a file prove the same thing, so no node can refuse one and serve another. They are told apart only once the others have a new file, which is what `evbuf credentials --replace` gives them, while data flows.
A key for each holder, with a list of revoked ones, would be a feature that no promise calls for. Whoever shared such a key would look alike again.
A node's key must allow whatever an owner sends to its replicas. Groups of three survive one failed node, and no protocol for three survives one that lies.
