# The constructor of Java's `RunSettings` took a full-after time of 30 s for never, and a retry window of 5 minutes for the default

Status: fixed

**Found by** the tester of suspected bugs, a model.

**How it showed.** With a window of 300,000 ms, a repeat got `FINISHED` after 75 s. With a full-after time of 30,000 ms, nothing was given up in 55 s.

**Cause.** Those two values stood for the defaults on disk, and the public constructors also read the former disk formats. The setters added 1 ms to tell a wish from a default.

**Fix.** Disk format 12 stores 0 for never, and a flag for a window that gives way. `FormerRunSettings` reads the earlier layouts, through factories, and is the only place that knows the two values. A stored 30,001 or 300,001 stays as it is, since replicas that replay a log must decide as those that applied it before the upgrade.

**Cost.** One byte for each run's settings. A Java program that passed 30,000 or 300,000 to a constructor for the default must pass 0, or call `withRetryWindowGivingWay(true)`.

**Test.** `RunSettingsConstructorTest`, which also reads bytes that 0.14.0 wrote.
