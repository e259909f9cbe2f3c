# A put whose value was made to collide with the saved one gets `SAVED`, and not `CONFLICT`

Status: open

Harm: wrong answer

Meanwhile: Give readouts' credentials only to programs that you trust. The first value stays, and is what workers read.

**Found by** an audit of the journal, a model.

**How it shows.** Two values of 32 bytes that begin with the first eight of XXH3's public secret have one hash, whatever their next eight are. That was shown on the hash alone.

**Cause.** An owner compares lengths and 64-bit hashes, as it has nothing else of a deleted fragment.

**What was weighed.** Nothing was built. Comparing bytes covers only fragments that are still held, and costs a read for each retry. A secret seed doesn't stop readouts, which must know it. A cryptographic hash would serve, but needs wider entries in the index and the retry window, and a slower pass over every fragment in clients and nodes.

**Test.** `FragmentHasherTest.valuesThatWereMadeToCollideAreToldApart` is expected to fail.
