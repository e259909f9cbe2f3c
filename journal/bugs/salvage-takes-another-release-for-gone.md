# Salvage took running nodes of another release for gone

Status: fixed

Harm: loss

**Found by** the tester of the guards, a model, on 0.17.0.

**How it showed.** One node of three was upgraded, and the two on 0.16.0 went on saving events. `cluster salvage --yes` listed both as gone and shut them out, so 108 of 150 saved events later read as absent.

**Cause.** The survey took every failure for silence, but for a denial. A mismatch of releases had been a denial until 0.17.0 made it `NO_MAJORITY`. By reading, the same held for one node's denial of the credentials, a node that is starting or overloaded, and one with too many links. `declare-lost` had a like probe of its own, and only in the command line.

**Fix.** One probe, `Presence`, serves both. A node is gone only if it is silent, names another cluster, or says itself that it has given its disk up. Any other answer refuses the order, in Java too, and the message has the node's words. A node also denies the survey of a client from before levels, so that 0.16.0's salvage stops.

**Cost.** `declareLost` waits up to a quarter of its deadline for a silent node, where the command waited 1 s. A salvage must wait until a starting node has started.

**Tests.** `OtherReleaseTest.nodesThatRefuseTheOperatorAreNotGivenUp`, `LostNodeScenarioTest.aNodeThatOnlyItsPeersHaveLostIsNotDeclaredLost` and `ReleasesTest`. The tester's case on real nodes now reads 150 of 150.
