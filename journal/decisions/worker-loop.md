# A worker loop

## The problem

On 60 two-core nodes, an event of one 64-byte fragment cost 1.5 ms of CPU, where a bare pipeline moved 80 KB three times for 0.67.
Each event was claimed and deleted by rounds of its own. An owner [can't gather them unasked](sharing-rounds.md), as it can't tell a
worker that thinks from one that waits for the answer.

## The choice

The client has a loop that takes a handler and a number of slots. Only the loop knows that nobody waits, so it says so.

| Question | Choice | Rejected |
|---|---|---|
| When to claim | A quarter of the slots free, or one free for 100 ms | Half: by reckoning, a worker with a slot for each core would idle a quarter of the time. Claiming ahead: takes events from others |
| Where verdicts wait | In the client, for a beat of the time of day; then up to 30 ms on the owner | On the owner alone: each would still be a message that wakes it |
| The beat | 192 ms | 96 ms: 36 messages for a range's deletes in the [model](claim-routing.md), against 24 |
| Merging a gateway's claims | They share watches, and those that wait together reach a node in one flush | One request for several workers: a claim's log entry names one worker, which quarantine depends on |

## Measured

`control-60` cut to 12 nodes, 48 workers and 2,400 events/s for 20 s, on one 32-core machine with a load average near 40 from other work.
That inflates every figure, so compare rows only. Each row adds to the build above it, and ran twice.

| | Server CPU, ms an event | Load generator's | Ready to claimed p99, ms |
|---|---|---|---|
| A claim and a delete for each slot | 3.17, 3.15 | 0.53, 0.49 | 37, 37 |
| The loop, with a beat of 96 ms | 2.31, 2.36 | 0.47, 0.47 | 32, 14 |
| A beat of 192 ms, and fewer wake-ups in the load generator | 2.18, 2.19 | 0.34, 0.33 | 31, 13 |

The load generator's pacer now sleeps for at least 750 µs, not 100, and think times end on a grid of up to a 16th of their length, rounded both ways.

Programs that await each call were timed on three nodes, with 2,000 events of 2 KB, three times on each of two clusters. The machine's noise is larger than any difference:

| ms an event | Before | After |
|---|---|---|
| Claim one, keep it | 3.2 to 6.6 | 3.4 to 4.9 |
| Claim 16, delete each in turn | 1.6 to 5.7 | 1.7 to 2.6 |

## What went wrong

A gathered action's deadline at first ran from its send. In 9 of 2,000 simulated seeds such a call outlived its deadline. It now runs from the call, plus a beat.

In C++ and Python, one thread sends a batch of verdicts and renewals and waits for all its answers. A group without a majority can so hold up the next batch for the
gateway's timeout of 4 s, which a lease under 6 s may not survive. [The gateway now runs their loop](loop-promises.md), which ended that.

## When the Java client claims and sends verdicts, as of 0.12.0

| | |
|---|---|
| Claiming | Once a quarter of the slots are free, or one has been for 100 ms. While events have been ready for 0.1 s, a slot counts as free from 25 ms before its handler usually ends. At a node that many claim from, a claim may wait for a 16th of the last handler's time, up to 16 ms |
| Verdicts and renewals | Gathered for up to 0.25 s. Sent at once in a lease's last second, or if the slots would otherwise wait |
| `withListener` | Hears each answer, failed handler and outage; by default failures are logged. `work` gives it a thread, and `workAsync` the client's, or one of yours |

A claim gives an empty list if nothing is ready, and fails with `NO_MAJORITY` if no node answers. A frozen node delays it by under 200 ms, or by up to
1 s if it was slow before or not yet dialled. Cancel the future to stop waiting; a grant that then arrives goes to another call or is given back.
Claims share what the link brings in about a second, or in half the shortest lease, so on a slow link each gets fewer events.
One that finds no room by its deadline, or whose events keep arriving after their lease, fails with `NO_MAJORITY`.

Releases, deletes and keeps of one claim take effect in the order of their calls. A renewal waits for none of them.
