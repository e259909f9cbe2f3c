# A new node of a later release finalized the cluster

Status: fixed

Harm: wrong answer

**Found by** the tester of upgrades, a model, with two copies of 0.17.0 that differed only in their levels.

**How it showed.** An empty server whose lowest level was above the cluster's was started with the usual seeds. Within 12 s a seed had marked its file, and the release before refused it. Nobody had run `finalize`.

**Cause.** Any packet that named no other cluster raised a node's level.

**Fix.** Only a packet of this cluster, from a node of its map that is neither drained nor lost, does so. A node that has yet to join goes only by nodes that have. Others are dropped, with a warning that names both levels. Such a node therefore never gets the map.

**Test.** `OtherReleaseTest.aNodeThatIsNoMemberRaisesNoLevel` and `norThatOfANodeThatHasYetToJoin`. The tester's case needed its levels raised by one to show on 0.18.0, and then failed before the fix and passed after it.
