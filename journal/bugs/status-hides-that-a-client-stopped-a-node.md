# The status didn't say that a client of a later salvage had stopped a node

Status: fixed

**Found by** a fixer, a model, as the rest of [another bug](new-client-takes-a-former-majoritys-map.md).

**How it showed.** Such a node leaves its groups. The status of its side showed them as stopped though all their nodes ran, and only the node's log gave the cause.

**Fix.** Its replicas report it. The status names the nodes first of all, and says not to salvage again.

**Tests.** `ReturnScenarioTest.aNewClientThatReachesBothSidesTakesTheNewMapAndStopsTheFormerMajority` and `SalvageFindingsTest.soIsANodeThatAClientOfALaterSalvageHasStopped`.
