# A gateway of another release made writers drop fragments

Status: fixed

**Found by** the tester of upgrades in 0.16.0, a model. A gateway was upgraded some seconds before its nodes. Its writer dropped 100 of 300 fragments, and the run's summary counted none. Commands blamed the credentials.

**Cause.** A node refused another version as it refuses credentials. That ended in `DENIED`, which is final, and which also dropped the client's report of it.

**Fix.** A link now ends as `MISMATCHED`, which counts as a node that is down, with both releases in the reason. A node of 0.16.0 is recognised by the words of its refusal.

A client of 0.16.0 takes every refusal for `DENIED`. It would have taken a full node's answer as passing, but with the wrong cause. So a node opens its link, and `OutdatedClients` tells each call to try again. If the call is meant for another cluster, it gets `WRONG_CLUSTER`, or that client could go on with nodes that missed a forming anew.

**What failed.** The tester's script passed after that, but writers that were closed during the mismatch still ended in "timed out", uncounted. The new gateway had no map, and let `EV.CLUSTER` wait for one longer than they did. It now answers at once. A writer's last report no longer needs a cluster's name, and the gateway keeps it until the nodes are upgraded. Then the summary counted all 130 fragments of a Python and a C++ writer.

**What remains.** A Java client keeps its own counts, so they are lost if it ends before it has met a node that it can talk to. So are a gateway's. Libraries of 0.16.0 report nothing to a gateway that has never had a map.

**Tests.** `ReleasesTest`, `PutRefusalTest`, `SeedCheckTest`, `test_sign_off.py` and `writer_test.cpp`.
