# A copy that a rolled-back disk forgot passes for a late one

Status: open

**Found by** seed 13013300, at `2af78177`. It replays only there.

**How it shows.** With one node of three down, the other two save a fragment. One's disk is then rolled back, and the other loses power 60 ms after the put. All three return.
Their group reports three whole copies, though one disk has the fragment. The seed then wipes that disk, 4.4 s after the rollback, and **the saved fragment is lost**.

Two disks of three failed, which is beyond [the assumption](../../server/rollback.md). But the nodes had reported the first as made good, and only for that reason did the simulator harm another.

**Cause.** The witness hadn't saved the sequence that gives a rollback away, so the node keeps its identity and catches up from the log.
Committed entries go bare (`Replicator.bareThrough`), as a majority is taken to have their payloads. So both other replicas take the payload for a late copy, and count as whole.
In the scenario one copy was all for 2.2 s after that. A late copy may wait for 30 s while the farm drains a backlog, and is urgent only after 60 s.

**Left to try.** A replica whose marker doesn't vouch for it could count what it lacks as repair, up to the best log that its witnesses reported.
That also applies after every reboot, and a repair waits in a full buffer, so it needs a sweep.

**Test.** `LateCopyScenarioTest.andItsGroupIsDegradedWhileOnlyOneIsLeft` is expected to fail.
