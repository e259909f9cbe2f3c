# One client's link could become any number of links between nodes

Status: fixed

**Found by** the routing tester, a model, with a hand-made client. No release had the bug.

**How it showed.** A client that sent `Forward` again and again on one link made the nodes hold 401 open files for 200 hops, and 5,201 for 2,600.

**Cause.** `Forwarder` obeyed a `Forward` on a link that another node had dialled for a client.

**Fix.** It refuses one with `INVALID`, and the link goes on as it was.

**Cost.** None: the project's clients never ask for a second hop.

**Test.** `ForwardingTest.aForwardedLinkIsNotForwardedAgain`.
