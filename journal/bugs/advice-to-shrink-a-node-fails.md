# The advice for shrinking a node didn't work under a server

Status: fixed

**Found by** the tester of the operator's fixes, a model. No release had it.

**Cause.** An emptied node now gets the capacity of its last resize, as a replaced drive should. The advice was still only to empty its folder.

**Fix.** The message and the manual name `capacities.json`. Only words changed, so there is no test.
