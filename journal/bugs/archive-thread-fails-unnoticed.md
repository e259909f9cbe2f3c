# An archiver's thread dies or hangs, and its health stays good

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** After one EIO in a listing, an archiver kept its events and logged nothing. A bad manifest or an undecodable name ended the mover's thread. `/health` gave 200 both times.

**Cause.** The threads caught only `IOException`. Nothing watched the mover or the manifests, and one stream's success hid another's failure.

**Fix.** Each catches every failure, logs it and fails the health check, as does a step that hangs. Health is kept for each stream.

**Cost.** If another archiver takes a failed stream's last events, the first stays unhealthy until it writes a file ten minutes later.

**Test.** `BatchWriterTest.anUncheckedFailureGivesTheEventsBackAndShowsBesideAHealthyStream`, and in `MovingFilesTest`: `anUncheckedFailureHoldsUpNoOtherFile` and `aMoveThatHangsIsAFailureAndHoldsUpNoStop`.
