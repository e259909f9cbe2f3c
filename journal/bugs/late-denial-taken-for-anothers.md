# A late denial counts as the answer of a peer that has the payload

Status: fixed

**Found by** a fixer, a model, from reading.

**How it showed.** Two copies were damaged, and the third's disk was behind with its reads. With an old, empty answer of the damaged peer delivered every 100 ms, a read got `DAMAGED` in place of `NO_MAJORITY`.
Lag alone didn't show it: the simulator's slow links deliver in bursts, of which only the first answer counted. It was not seen on real processes.

**Cause.** Any answer for a group ended the fetch that was under way, whoever had been asked, and for whatever keys.

**Fix.** Requests are numbered. An answer that brings nothing counts only for its own request. Late payloads are still taken.

**Rejected.** Checking only the sender: its late answer may be about other keys.

**Cost.** A number in each fetch and its answer.

**Test.** `LateDenialScenarioTest`.
