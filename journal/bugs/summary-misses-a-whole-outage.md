# A run's summary has no trace of a whole outage

Status: fixed

**Found by** the stress tester, a model.

**How it showed.** All nodes were down for 20 s, and the trigger paused for 16 to 19 s. The summary had 0.3 to 0.4 s of busy time.

**Cause.** Only running nodes count busy time.

**Fix.** The nodes also keep a clock of uptime between them. Each of the controller's updates stores it beside the time of day. If the time of day has gained 3 s on it, the difference counts as stopped.
That covers a freeze of all nodes too. It is decided as the entry is applied, so it counts once. An owner that was itself running throughout finds no outage, so a failover between clocks that disagree makes none up.

**Rejected.**

- Clients report the time in which they couldn't read the signal. Hundreds would have to be merged, and one that is merely cut off would count.
- The nodes gossip since when some node has run without a break. After a freeze, a message still in a socket would bring the old value back.

**Cost.** An outage is dated by the last update before it, so the controller now commits one each second while events come, and each 10 s while an open run is idle.
If the controller was down before the other nodes, that time counts as stopped too: no other node stores the clock.

**Measured** on three real nodes, once: no put was saved for 22.7 s, and the summary had 23.2 s.

**Two wrong guesses.** The tester's trigger paused for 4 s less than the summary said. The guess was that updates came too seldom, but more of them changed nothing. That trigger doesn't count the time in which a put waits.
And 10 s was thought to leave idle groups time to quiesce, but `FaultScenarioTest` then saw none do so. The controller's writes no longer keep other groups awake.

**Test.** `WholeOutageScenarioTest`, and `RunSummariesTest` for an upgrade.
