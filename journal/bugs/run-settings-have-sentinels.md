# The constructor of Java's `RunSettings` takes a full-after time of 30 s for never, and a retry window of 5 minutes for the default

Status: open

Harm: wrong answer

Meanwhile: Use `RunSettings.of`, with `withFullAfterMs` and `withRetryWindowMs`.

**Found by** the tester of suspected bugs, a model.

**How it shows.** With a window of 300,000 ms, a repeat got `FINISHED` after 75 s. With a full-after time of 30,000 ms, nothing was given up in 55 s.

**Cause.** Those two values stand for the defaults on disk, and the public constructors also read the former disk formats.

**What was weighed.** Nothing was built. The record needs a layout with 0 for never and a flag for a window that gives way. Former layouts must then be read through private factories, which `FormerComponents` doesn't allow yet.

**Test.** `RunSettingsConstructorTest` is expected to fail.
