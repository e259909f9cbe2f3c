# Roles are proved by a shared-key challenge, inside optional TLS

**Problem.** Five roles must be told apart on every link, no secret may cross the wire, and TLS must be a choice. At full
size a node accepts some 2,900 links, and after a restart they all come at once, to one event loop.

**Options.** Only the one that was built was measured.

- *Client certificates alone.* The least code, but without TLS there would be no access control at all.
- *A signature by each end.* No role could pose as a node even without TLS. But each link would cost public-key work on
  the event loop, and without TLS someone on the path can take a link over after any handshake, so it buys little.
- *One HMAC key a role, all of them in the node's file.* Cheap, but a copy of any node's file would be an operator's too.
- *SCRAM's stored keys* (chosen). A few hashes a link, and the node's file checks a role without being able to play it.

**TLS is on by default.** A link of 128 KiB frames cost 0.5 CPU seconds per GB without it and 1.6 with it, both ends
together, which is a small part of a core at a node's design rate. Key exchange runs off the event loop. Diallers trust
the nodes' one certificate and not the authority, because gateways need certificates from the same authority, and a worker
could otherwise have passed for a node. That also keeps host names out of links to nodes.

**The first message is in the clear.** Had TLS started at the first byte, a client with no credentials or the wrong set
would have seen only a dropped connection, and retried until its deadline. Now it is told why. The price is a known trap
of protocols that upgrade: bytes sent ahead in the clear could be taken for the first ones under TLS. Any byte that follows
a handshake message out of turn therefore closes the link.

**Passwords are not link keys,** since a gateway sees the password of everyone who logs in.

**A mistake.** The bound on clients was first checked after the welcome had been sent. The refused client then saw an open
link break, and had to report its puts as in doubt. The node now says that it is crowded instead of welcoming.
