# Several runs in one buffer

**The problem.** A run that waited for its calibration filled the buffer, and a physics run whose farm kept up went from 200 to 0 events a second.
An express event waited out a backlog of 17.8 s, also in a run of its own.

## A share

Only the last row was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Each group limits its own part | A range of 32 MiB is more than a group's part of a small node, and stand-ins make the parts unequal |
| The controller adds up the nodes' reports | A second late, and gone with the controller |
| Each packet's node health lists the runs at their share | It costs every packet something, and a trigger would still need the gossip |
| **Each node measures the run, and the busy signal's gossip carries the level** | Chosen: one number gives both the signal and the refusals |

A share is treated as a smaller node. It has the same warning, and refuses only events that haven't begun.
Readouts that go in one order can still fill it with events behind a hole, so [offers and grants](full-buffer.md) let the lowest covered event in.
A full node stops granting when its reserve is gone. A share has no reserve, so a run whose events were all kept would have grown for ever, one resend at a time.
A run with a share therefore gets no grant for a new event while its group holds a built one.
One readout's resends [got past a share of half-built events](../bugs/resends-get-past-a-share.md) too.

The news takes a few ticks, so [a credit](../bugs/burst-overshoots-a-share.md) bounds what owners add meanwhile.

## A head start

| Option | Why not |
|---|---|
| Strict priorities | A flood starves the other runs, so they need a second rule |
| Weighted turns | Every owner and worker keeps counts, and they don't add up across nodes |
| **The run's events count as older by a fixed time** | Chosen: it is earliest deadline first. Offers, referrals and workers already go by age, and the time bounds what others lose |

The guess was that workers would need no change, since referrals send them to the oldest event. But a node tells only its neighbours, and a worker keeps no watch at a node with a backlog.
In `HeadStartScenarioTest`, with 12 nodes and one worker, an express event waited over 1.5 s of simulated time. Workers now refresh their offers while an open run has a head start,
and 12 of 12 were passed by at most two events.
