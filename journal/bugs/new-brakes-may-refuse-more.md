# Busy processors and freezes may cost more puts than before the brakes changed

Status: open

Harm: stall

Meanwhile: Leave the nodes spare processor time and disk speed, and keep each fragment until it is `SAVED`, so that it can be sent again.

**Found by** the fixer of [node-idles-while-it-sheds](node-idles-while-it-sheds.md), a model, while measuring [that change](../decisions/brakes-let-go.md).

**How it shows.** On real processes, on four busy cores:

| Load | Before | After |
|---|---|---|
| `small --scale 0.15` | `ok` in one run of two, with no put refused | `ok` in none of three, with 0 to 1.1 million puts refused |
| Half of what slow disks can save: freezes of 3 s that left puts in doubt | None of two | Three of six, with up to 519 puts |

**Cause.** Unknown. A regression is neither shown nor ruled out, since the runs are few and the host's speed varied. Side by side on the same cores, and both overloaded, the change and its parent refused 1.55 and 1.49 million puts.

**Test.** None. Only real processes can judge this, and it takes alternating runs of both builds on a quiet machine.
