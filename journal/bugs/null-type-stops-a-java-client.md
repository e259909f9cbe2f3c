# A null trigger type stops a Java client's later puts

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** The put threw nothing, and neither it nor the ten sound puts after it had an answer after 30 s.

**Cause.** The type was first used on the client's thread. The exception there ended the turn that collects puts, and no later put woke it.

**Fix.** The caller's thread refuses a null type, or a relay's null readout, with `INVALID`. These are the only objects of the caller's that the turn uses unguarded. It costs two comparisons a put.

**Test.** `PutTest.aNullTypeFailsOnlyItsOwnPut`.
