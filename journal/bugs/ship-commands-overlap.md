# One archiver runs several `--ship` commands at once

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** With a command that uploads under one temporary name, the storage had 1,629 of 2,000 archived events, and some `.h5` files held a manifest.

**Cause.** Files, very large events and manifests each have a thread, and nothing made them take turns.

**Fix.** They share a fair lock.

**Cost.** A file may wait for two other uploads, so it counts as hung only after three timeouts.

**Test.** `ShipperTest.oneCommandRunsAtATime`.
