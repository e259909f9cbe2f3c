# Reads of an intact fragment got DAMAGED while a peer that lacked it gave others

Status: fixed

**Found by** the tester of the record, a model, from reading. A fixer, also a model, showed it in the simulator, with three replicas.

**How it showed.** An owner lacked one fragment of one run, and many of another. One follower lacked the first too, and the other follower had it intact. While the second run was being read, reads of the first got `NO_MAJORITY` and then `DAMAGED`.

**Cause.** A group stays with a source for as long as that gives anything. Twelve denials in a row counted as damage, though one peer had made them all.

**Fix.** If a caller waits, what an answer leaves out is asked of each other source in turn. A read gets `DAMAGED` only once all have denied one request.

**Cost.** While a read waits for a payload that nobody has, each round asks every peer instead of one.

**Test.** `DeniedFetchScenarioTest`.
