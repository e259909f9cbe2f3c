# `drain --undo` of a zone or server skipped the nodes that weren't back yet

Status: fixed

**Found by** the tester who followed up others' leads, a model.

**How it showed.** The command said that the zone may hold replicas again. A node that returned later stayed drained.

**Cause.** [An earlier fix](zone-undo-revives-retired-nodes.md) left absent nodes out, because an undo made the cluster look for them again, and some are gone for good.

**Fix.** The order covers all nodes but those declared lost. An undo no longer ends a node's absence: only its own report does.

**Cost.** A node whose drain was undone in its absence isn't shown as down before it has returned.

**Tests.** `NodeNamesTest.theUndoOfAZoneOrServerAlsoMeansItsNodesThatAreNotBackYet` and `PlannerTest.aDrainCanBeUndoneWhileItsNodeIsAway`.
