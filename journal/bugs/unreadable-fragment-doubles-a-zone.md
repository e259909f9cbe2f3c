# One unreadable fragment keeps two votes in one zone

Status: fixed

**Found by** a tester of the fixes, a model. It came with [the fix of drains](drain-leaves-unreadable-copies.md), and was never released.

**How it showed.** One fragment read wrong on its three disks, and one holder was restarted in another's zone. They were never moved apart, so the loss of that zone stopped the group and the trigger.

**Cause.** `MemberChange.mustStay` kept the vote of a working node that has a damaged copy, though only its replica is needed.

**Fix.** A voter whose zone has another vote gives up its own, and stays as a learner. It does so only once the log has marked the payload lost, so that later owners keep it too.

**A cost that stays.** A drained node keeps its vote. It has to go on running anyway, and endangers no majority.

**Cost.** The group has a fourth replica until a copy reads right or the event is gone.

**Tests.** `PassingReadErrorScenarioTest.votesInOneZoneAreMovedApartAndEveryCopyIsKept` failed before, whichever of the three moved. The error then passes on the learner alone.
