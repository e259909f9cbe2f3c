# A link whose packets took seconds seemed to carry nothing

Status: fixed

**Found by** `SlowUplinkScenarioTest.aGroupThatAloneHasLoadStaysAmongNodesThatAreAllSlow`, once a change of flow control had changed its timing. Three of its first sixteen seeds failed, before that change and after.

**How it showed.** All links carried 4 kB/s. The one node with load took itself for slower than the others, and handed its groups over for nothing.

**Cause.** A link's rate came from the packets that had arrived in the last two seconds, and was nil if one took longer.

**Fix.** On a link that was congested, a second in which nothing arrives keeps the former measure. Keeping it on any link had stalled ones compared by stale rates, which `SickNodeScenarioTest` caught.

One seed of the sixteen [still has a needless handover](needless-handover-among-slow-nodes.md).

**Tests.** `LinkMeterTest`, and that scenario.
