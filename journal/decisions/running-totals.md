# Running totals of segments and runs

**The problem.** From half full, a node that writes surveys its room at every tick. Each survey walked all its segments, 2,700 at the full size, and so did the choice of segments to empty.
Each survey and each owner's timers also went through every run that has events, several times and for every replica. With 2,000 such runs [the nodes crawled](../bugs/runs-with-events-slow-every-tick.md).

## The choice

[Counters that each step keeps up to date](../bugs/open-runs-stall-idle-nodes.md) were rejected before: one missed place would falsify the accounts for good, and silently.
So no step adds or subtracts anything. It only says *that* a segment or run has changed. The next survey takes out what that was last counted as, and counts it again by the same function as before.

Each survey also counts one other segment, and one run of each group, and stops the node if either differs from its record. So a missed place shows in the simulator, whose disks have some 50 segments, within seconds.

| | Marked as changed by | Also gives |
|---|---|---|
| A segment, in `Garbage` | Retaining, releasing, or a change of its state | The segments that are worth emptying |
| A run, in `ActiveRuns` | `Run.onChange` | One queue of the runs by their next timer |

The run that changed last is never counted, but asked directly. So a group with one busy run keeps no books at all, and a simulated group with two already does.

For the timers, looking at eight runs a tick in turn would have been less code. But among 2,000 runs a timeout would then come up to 12 s late.

A profile of 2,000 runs then showed something else. Each run's first ready event looked at every list of every other run, to drop the empty ones, which took 58% of the loop. That is now done when their number has doubled.

## What it gained

Three nodes and their client shared four virtual cores. They were given one fragment for each of 2,000 runs and 24 groups, for 20 s at most, and then a trickle for 6 s. The builds alternated, and differ in other changes too.

| | Before | With both changes |
|---|---|---|
| Puts saved, of 48,000 | 21,120 and 22,320 in 20 s | All, in 14.0 and 14.7 s |
| The trickle's longest put, ms | 353 and 167 | **355 and 473**, with twice as many runs filled |
| A node's CPU meanwhile, % of a core | 94 and 93 | **96 and 98** |

With the totals alone, one run saved 22,560 in 20 s, with a profiler attached later on. So the gain in this fill is the queue's. The totals show only in that profile, whose top no longer had the survey or the timers,
and in `ActiveRunsTest`, where a tick beside 2,048 runs now takes under ten times a lone run's. What keeps the nodes so busy just after the fill was not profiled.

The walk over the segments was not timed alone. No sample of a long turn at ten minutes' depth was in it, but those files had only 700 segments.

## What still grows

| Work | Goes by | When |
|---|---|---|
| A node's report, a claim that chooses its events, and the gauges of shares | [The runs that have events](../bugs/runs-with-events-slow-every-tick.md) | Each report, claim or survey |
| Timers | The runs that are being discarded, or have kept spans, leave-outs or `--full-after` | Each second tick |
| Finding expired leases | A group's leases | When the earliest has ended |
| Finding dead segments | The segments, at one comparison each | Each checkpoint |
| Comparing a survivor with its heir | A group's events | A salvage |
