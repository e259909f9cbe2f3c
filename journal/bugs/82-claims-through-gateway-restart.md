# 82. Claims don't outlast a gateway's restart, and after one a worker holds two suspects

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** With leases of 30 s, a restart of 23 s ended all claims. After a short restart, a worker that held a suspect was given a second.

**Causes.** A renewal fell due after a third of the lease, and then waited for the next heartbeat, so only 57% of a lease was sure. A claim taken over by `EV.HOLDS` never counted as a suspect.

**Fix.** A relayed loop's renewal falls due after a twentieth of the lease, so each heartbeat renews, and 85% is left at worst. Any claim that was taken over counts as a suspect, which needs nothing new from a library.

**The promise changed** from a restart "shorter than their leases" to four fifths of them. The old words can't be met. An owner can't tell a dead gateway from a dead worker, so a claim must
end one lease after its last renewal, and a gateway always dies some time after that renewal. Asking for longer leases than the worker did would only delay a dead worker's events instead.

**Cost.** A claim that is held for over a twentieth of its lease is renewed three to seven times as often. After a reconnection, suspects wait until the earlier claims have ended.

**Tests.** `RemoteLoopTest`.
