# Salvage can skip its second choice, and advise giving data up

Status: fixed

**Found by** the tester of the last fixes, a model.

**How it showed.** The full node with the newest log paused for 300 ms at a time. `cluster salvage` exited with 4 and said to stop that node, though it had listed [an older log as its second choice](salvage-undoes-a-full-survivors-verdicts.md). That was so in 2 of 2 runs. A rerun can help, but one group failed three times.

**Cause.** The client repeats an order that gets `FULL` until its deadline. If a send is unanswered then, the answer is `UNKNOWN`, and `SalvageCommand` falls back only on `FULL`.

**Why it stayed.** No fix was tried, for lack of time. The command could repeat such an order until its answer is sure, as it does for a fetch.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). No order gets `FULL` any more, and there is no second choice.

**Test.** `FullHeirScenarioTest.anHeirServesWhatItCannotStore`.
