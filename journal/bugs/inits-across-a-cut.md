# Two `cluster init` that reach different seeds form two clusters

Status: open

**Found by** a developer, a model, as a limit of [an earlier fix](inits-with-different-seeds.md).

**How it showed.** Two nodes had each other as seeds. An init ran on each while the other was silent, and each formed a cluster. They never merge.

**Cause.** The founder is the lowest seed that answers. A seed across a cut looks like one that is down.

**Why it stays.** Waiting for every seed would cure it, but no cluster could then be formed with a seed down. Agreement among a majority of the seeds would allow a minority down, but needs a new round in the protocol. Neither has been tried.
Meanwhile, name every seed in `--connect`: the command waits for all that it names.

**Tests.** `NodeCommandsTest.initsThatReachDifferentSeedsFormOneClusterAtMost` is expected to fail.
