# A new owner's first claims ignored the outage

Status: fixed

**Found by** the simulator, with seeds 9109918 and 9114991 on `a0c91769`. A tester, a model, traced the first.

**How it showed.** A group had no owner for a second. Its first claim then gave out an event with a head start of 1,000 ms before two that had waited 1,450 and 1,178 ms longer. That breaks `HEAD_START`, by which outages count as waiting.

**Cause.** An owner logs the outage in `Resume`, just before its first other entry. A claim chooses its events before it is proposed, and so went by the old list of outages until `Resume` was applied. So did the order of a node's groups, and the ages in its offers, for as long as the owner was idle.

The report left open how two events that both waited through an outage can change places. The passing one had a claim-after time, which ended after the outage, so only the others were backdated.

**Fix.** From the start of its term, an owner goes by the outages that it will log. Logging `Resume` at once would still have left the time until it commits.

**Cost.** None. No entry and no stored form changes.

**Test.** `HeadStartScenarioTest.soItDoesInANewOwnersFirstClaim`.
