# A summary counts more refusals than readouts heard, after a SIGTERM in a flood

Status: fixed

**How it showed.** A summary once had 1.76 million refusals for 1.07 million. Sixteen readouts that flood a gateway with fragments of 4 bytes, until it is terminated, showed it in two runs of two: 2.90 million for 1.86, and 2.07 for 1.68.

**Cause.** A batch that found no memory was counted as soon as it had been read. A terminated gateway starts no more puts, so such refusals queued behind batches that were never answered. This is from reading the code.

**Fix.** [No batch is refused unread any more](flood-gets-no-majority.md), and that count went with it. The same flood now has no refusal, heard or counted.

**A put that the cluster did refuse** [counts even if its reply is lost](unheard-refusals-count.md).

**Test.** That of the flood.
