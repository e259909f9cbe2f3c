# 18. Refusals that were never explained

Status: open

**Found by** an audit of the known limits, in the record of [lasting overload](../lasting-overload.md) and of [the index](../index-memory.md).

**How it showed.** One cold client got 64 `FULL` in 844,640 puts at half the capacity. A rolling restart once refused 16 puts. A trigger that obeyed the busy signal got 13,544 `FULL`
in one run of three, on shared cores.

**Cause.** Not traced. `f16453e1` probably ended the second. [A long deadline that hid overload](60-long-deadline-hides-overload.md) has the symptom of the third, but is not known to be its cause.

**Tests.** None. Each was seen once, and no steps are known that repeat it. A test that forced a `FULL` would show its own overload, and not this bug.
