# One ping from an observer stops the cluster until its nodes restart

Status: fixed

**Found by** the guards' tester, a model.

**How it showed.** An observer sent each node one ping whose lineage was one too high, and left. Every node left its groups, all puts got `NO_MAJORITY`, and the status blamed a salvage.

**Cause.** A node took any later lineage in a call for [proof of a salvage](new-client-takes-a-former-majoritys-map.md), and never forgot it.

**Fix.** The heir [seals the lineage's id](../decisions/a-clients-word.md) with the nodes' password. A sealed id stops a node as before. Any other only gets its own call refused. A node looks into one id for each link, so a client can't search for a seal.

**What failed.** The first idea was that the node should just ask its peers. But a former majority that is cut off from the heir gets the same answers as a sound one beside a dead node, so either the fence or the cluster would give way.

**Cost.** Two heirs that never met are ordered by the second, not the millisecond. A seal made under one set of credentials proves nothing once that set is replaced. Before `finalize` [a part is left](unproven-salvage-stops-a-level-14-cluster.md).

**Tests.** `FaultyClientScenarioTest.aMadeUpSalvageCostsOnlyItsTellerItsCalls`, `SalvageWordTest` and `LineageSealsTest`. `ReturnScenarioTest` still shows that a true word stops a former majority.
