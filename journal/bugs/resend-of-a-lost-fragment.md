# Resending a fragment that has no intact copy gets `SAVED`, and stores nothing

Status: fixed

**Found by** the core tester, a model.

**How it showed.** A fragment had rotted on its only disk. The readout sent it again and got `SAVED`, and it still read as `DAMAGED`.

**Cause.** An owner answers a retry from its index, by length and hash, so the bytes never reached the log.

**Fix.** If the owner's own copy is damaged, the retry goes through the log, and mends every replica that lacks it.

**Cost.** Such a retry needs room. Without it, it [is refused](resend-is-saved-and-mends-nothing.md).

**Tests.** `LostPayloadScenarioTest.aReadoutThatSendsItAgainMendsIt`.
