# Salvage drops fragments that a running node holds

Status: fixed

**Found by** the membership fixer, a model: one salvage on real processes dropped about 386 MB that a running node held.

**Cause.** Salvage dropped whatever its heir lacked at that instant, and trusted the ordinary repair to have fetched all that it could. That failed in three ways, each shown in the simulator:

- The repair asks only members, and a learner whose move was just called off is none.
- It may not have finished. On real processes, a salvage just after a learner's return kept 1,146 fragments of the 2,900 that the learner had.
- It reads only applied entries, and a holder may never hear that its last ones were committed.

**Fix.** An order to salvage begins a `SalvageSearch`. The heir asks every node of the map whether it has a replica, and each that has for every lacking payload, also from unapplied entries.
It puts the order off until that is over, and the command repeats it. On real processes with a slow learner, it keeps 2,840 fragments, where 579 were kept before. An heir without room answers `FULL`.

**Rejected.** More sources for `PayloadRepair`: it goes round for ever, so it can't say that nothing is left. Fetching after the salvage: the holders discard their replicas on meeting the new generation.

**Wrong guess.** That the heir's own unapplied entries could lack payloads too. A bare entry proves its commit, and is applied at once.

**Cost.** At least 2 s for each group whose heir lacks something. A holder that answers but can't deliver holds its group's salvage up until it has been stopped for 10 s. Four more kinds of message between nodes.

**Missed,** and fixed since: [a holder that the heir can't hear](salvage-misses-a-holder-behind-a-cut.md), and [one that can't read](salvage-drops-copies-behind-a-read-error.md).

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `SurvivorsScenarioTest`.
