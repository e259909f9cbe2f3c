# A kept event with no intact copy blocks its stream's archiver

Status: fixed

**Found by** the core tester and the operator's tester, both models, independently.

**How it showed.** `archive --stream muons` archived none of a group's 50 intact events, and logged nothing. One muon event had no intact copy, and an older event of another stream waited before it.

**Cause.** A claim waits for its first event's payloads until 40 fetches have failed. Fetches were made and counted only from the head of the whole queue, and stopped at its first readable event.

**Fix.** They start from the head that each recent choice of streams sees too. That also makes a stream's late copies urgent on a new owner.

**Tests.** `LostPayloadScenarioTest.itHoldsUpNoStreamFromBehindAnEventOfAnother`.
