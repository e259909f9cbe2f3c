# The simulated operator doesn't expect a block's ending to come too late

Status: open

Harm: test

**Found by** the simulator, with seed 1810703 on `a75094f7`: one of about 1,700. Seed 1820730 has the same message.

**How it showed.** An order to end a block got `NO_MAJORITY` for some seconds. Meanwhile its run was ended at a later event of that block, and closed. The order then got `INVALID`, which names that event, and the model counts any `INVALID` as a violation.

**Cause.** From level 15 a closed block keeps its last event, and refuses another. The trace shows no send of this order that took effect, so the refusal seems right, and the model wrong.

**Test.** `tools/simulate 1810703 1`.
