# 56. A delete overtakes the keep that was called before it

Status: fixed

**Found by** the events tester, a model.

**How it showed.** A worker called `keep` and then `delete` on one claim. In a failover, or while the keep waited for room, the delete was applied first, and the event was gone.

**Cause.** The two went in separate requests. Each was resent on a timer of its own and put at the front of its queue, and a node let plain actions pass a keep that it held back.

**Fix.** `ActionOrder` holds a release, delete or keep in the client until the one before it on that claim has its answer. A call that had to look its run up is no longer passed by a
later one that needn't. For clients that put both in one message, the node holds back what follows a waiting keep on its event.

**Rejected.** Keeping the order of a whole group, as the manual said, would make every delete wait behind one keep without room, and deletes are what makes room. It would delay renewals too.
No caller can see the order of actions on different events, so the manual now speaks of one claim.

**Cost.** One entry in a hash map for each unanswered action. A second action on a claim takes a round trip more.

**Tests.** `ActionOrderTest`.
