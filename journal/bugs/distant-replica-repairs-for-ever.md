# Under load, a distant replica's repair never ends

Status: fixed

**Found by** the simulator, with seed 50009729 on `560fc52b`: "under load, groups never get all their members".

**How it showed.** A restarted node with a round trip of 77 ms counted as no copy of two groups for 120 s. Yet nothing that it lacked was older than about a second. Nothing was lost.

**Cause.** A repair ended only when the replica lacked nothing. A distant follower gets its entries without payloads, so under a steady load there was no such moment.

**Fix.** It also ends once all that is lacking came after the last loss, and is under 3 s old. A whole replica lacks as much.
As before, it counts as a copy only once a checkpoint has made its fetches durable.

**Tests.** `LackingPayloadsTest.repairEndsThoughTheNewestCopyIsAlwaysLate` failed without the fix. `repairLastsWhileAnyPayloadFromBeforeItIsLacking` guards the other side.
