# A deposed owner's last entries hide a salvage's gap

Status: fixed

**Found** with [the stale delete](salvage-applies-a-stale-delete.md).

**How it showed.** An owner froze and was cut off. Its followers saved more fragments, and were then lost. The old owner woke, and logged a mark or the run's close before it stepped down.
After a salvage on it, the lost fragments were in no gap. With a mark, on three real nodes, that was so for 8 of 24. With a close, in the simulator, the group had no gap there either.

**Cause.** Gaps were taken after the heir had applied its whole log. A marked event is no longer filling, and a closed run passes for fully known.

**Fix.** The heir takes the gaps from its committed state first. The rest of its log can only add to them.
A replica that is set aside may become a later heir, so it leaves out an uncommitted close.

Such a replica still takes in uncommitted puts, so [its gaps are whole runs](salvage-gives-no-account-of-runs-it-never-heard-of.md).

**Test.** `DeposedHeirScenarioTest.alsoIfTheHeirHasClosedTheRun` and the two cases after it.
