# `cluster wait SERVER` waits for a node that was drained and stopped

Status: fixed

**Found by** a developer, a model, from the code.

**Cause.** A server's nodes announce each other, and the wait passed over only those that were declared lost.

**Fix.** It passes over every announced node that is out of service.

**Test.** `NodeNamesTest.aWaitForAServerPassesOverItsDrainedNode`.
