# The benchmark let a repeat of a saved put get `FULL`

Status: fixed

**Found by** a model that audited the journal. An old note said that an overload can give such a repeat `FULL`, against `RETRY`, and the benchmark's checker excused it.

**How it showed.** It didn't. A tester got no `FULL` for 1,279 repeats, in three overloads that refused 367,000 new puts.

**Cause.** The excuse had outlived [the bug](../decisions/full-buffer.md#earlier-repairs-and-retries). By the code, a node exempts puts and comparisons from its limit on calls, a client refuses no put as `FULL` until an owner has compared it, and a gateway without memory for a value compares its hash. A refused look-up of the run ends as `NO_MAJORITY`.

**Fix.** The benchmark counts such an answer as a violation, as the audit and the simulator do.

**Test.** `aRepeatGetsTheWrongAnswer`, in the benchmark's `CheckerTest`.
