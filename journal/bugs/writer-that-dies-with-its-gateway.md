# A writer that died together with its gateway was not listed as unclosed

Status: fixed

**Found by** an audit of the journal, a model. The manual puts both on one machine, so this is what a power cut does.

**Cause.** Only a gateway reported an end, and the controller knew nothing of a writer until then.

**Fix.** A gateway reports a writer as it connects, every 3 s, and as it closes. The controller lists one of which it has heard nothing in 15 s of listening, and takes it off the list if news comes again.
That was [rejected at first](../decisions/writers-endings.md), as it can't tell a dead gateway from a slow restart. But a writer that is cut off was already listed until it returned, and a missing name does more harm than an early one.

**Cost.** Making and closing a writer each wait for the controller, up to 0.5 s. The controller commits each connected writer's news every 3 s. The event that is listed may be some 4 s old.

[What no record can show](record-of-writers-has-bounds.md) is a limit.

**Tests.** `UnclosedWritersTest.aWriterThatDiesWithItsGatewayIsListed`, and one in `RunSummariesTest`.
