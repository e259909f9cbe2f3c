# `cluster wait` doesn't say what it awaits until it gives up

Status: open

Harm: misleading

Meanwhile: run `evbuf status` beside it, or give it a short `--wait`. If a salvage has left fewer zones than replicas, add nodes.

**Found by** a tester, a model, for whom it printed nothing for 60 s after a salvage.

**How it shows.** Two of three nodes are lost, and the third is salvaged. The wait can't end until nodes are added, but it prints nothing for all of `--wait`, which is 10 minutes by default. It then exits with 1 and "group 0 is short of a copy", which doesn't name the lack of zones.

**Cause.** `Formation.await` learns the obstacle at each poll, and tells only the last. So every wait is silent, not only this one.

**Not tried.** Printing the obstacle on stderr once it has lasted a few seconds, and when it changes.

**Test.** `NodeCommandsTest.theWaitSaysWhatItAwaitsAfterASalvageLeavesTooFewZones`, which is expected to fail.
