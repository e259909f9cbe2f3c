# A value that was made to collide with the saved one gets `SAVED` if that is deleted or damaged, or in an overload

Status: fixed

**Found by** an audit of the journal, a model.

**How it shows.** Two values of 32 bytes that begin with the first eight of XXH3's public secret have one hash, whatever their next eight are. The second passes for the first in three cases:

- The event was deleted within the retry window, or the fragment was freed. `RETRY` promises `CONFLICT`. This was shown on a cluster. Nothing is stored.
- The client asks by length and hash alone. It does so if it or its gateway has no room for the value, if the put has waited long or is shed, and if an earlier one ended in `UNKNOWN`. Nothing is stored. This follows from the code.
- The owner's copy is damaged or lost, so that it stores the put anew. The forged value then takes the first one's place, which was shown on one node. By the code, so it does on a follower that lacks its copy when such a put reaches the log. Replicas can then differ.

**Cause.** In each, the node has only the length and the 64-bit hash of one of the two values.

**What was tried.** [Comparing bytes](owner-compares-only-hashes.md) was built first, and served wherever the owner had both values or could fetch the saved one. It can't reach the rest:

- A delete must free the bytes, or a full buffer would never drain.
- `RETRY` promises `SAVED` however full the way is, which is why those clients send no bytes.
- A mend could wait for a peer's copy, but a readout may have the last good one, and then nothing is left to compare with.

**Fix.** The log and the index keep a [keyed fingerprint](../decisions/fingerprints.md) of each value, which a readout can't forge. It outlasts a delete and a damaged copy. Length and hash alone no longer earn `SAVED`. Events that began before 0.17.0 have no fingerprints, so the first and the last case remain for them until they are gone.

**Tests.** `ForgedValueTest`, `FingerprintsTest` and `UnprovenRepeatTest`. The simulator's readouts forge values, and `PlantedBugTest` has `JUDGING_A_REPEAT_BY_ITS_HASH`.
