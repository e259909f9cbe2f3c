# A copy that a rolled-back disk forgot passes for a late one

Status: fixed

**Found by** seed 13013300, at `2af78177`. It replays only there.

**How it shows.** With one node of three down, the other two save a fragment. One's disk is then rolled back, and the other loses power 60 ms after the put. All three return.
Their group reports three whole copies, though one disk has the fragment. The seed then wipes that disk, 4.4 s after the rollback, and **the saved fragment is lost**.

Two disks of three failed, which is beyond [the assumption](../../server/rollback.md). But the nodes had reported the first as made good, and only for that reason did the simulator harm another.

**Cause.** The witness hadn't saved the sequence that gives a rollback away, so the node keeps its identity and catches up from the log.
Committed entries go bare (`Replicator.bareThrough`), as a majority is taken to have their payloads. So both other replicas take the payload for a late copy, and count as whole.
In the scenario one copy was all for 2.2 s after that. A late copy may wait for 30 s while the farm drains a backlog, and is urgent only after 60 s.

**Fix.** A replica whose marker doesn't vouch for it counts what it lacks as repair, through the best log that its witnesses reported. So it fetches at once if it has room, and its group is short of a copy until then.
A reboot looks the same, so a rebooted node's late copies are now repair too.

**Test.** `LateCopyScenarioTest.andItsGroupIsDegradedWhileOnlyOneIsLeft` failed before.
