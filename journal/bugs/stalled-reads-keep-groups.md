# An owner whose disk stalls on reads keeps its groups

Status: fixed

**Found by** the core tester, a model.

**How it showed.** One node's reads never returned, while its writes did. A third of a backlog could be neither claimed nor read, and the status called all nodes ok.

**Cause.** Only syncs were timed.

**Fix.** The oldest read under way counts like a sync under way: the node is slow from 150 ms, is given no groups, and steps down from 1 s.

**Tests.** `StalledReadScenarioTest`.
