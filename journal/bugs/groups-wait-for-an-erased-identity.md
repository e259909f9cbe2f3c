# After a power cut, groups wait for an identity that their own node has erased

Status: fixed

**Found by** the power tester, a model.

**How it showed.** A node with a rotten bit rejoined empty, and all lost power before its repair. With every node up, no group served until an operator declared the old identity lost.

**Cause.** Only the untrusted process said that its identity had nothing to testify to, and only memory kept that.

**Fix.** The superblock lists the last four identities that the file had, and the node answers for them. An empty folder at the same address still speaks for nobody, as the real one may not be mounted yet.

**Rejected.** Recording the leave in the map. The node may not act on it, and a later start may trust the disk again.

**Cost.** Up to 33 bytes in the superblock.

**Test.** `RestartScenarioTest.afterAPowerCutNobodyWaitsForAnIdentityThatWasErasedJustBefore`.
