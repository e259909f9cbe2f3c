# All of the Ring on one machine

We asked what one machine could teach about the full size. An idle node takes 1.6% of a core and 100 MB, so 500 node processes,
400 readouts and 2,000 workers fit on 32 cores at a hundredth of the rate. That says nothing about bandwidth, but it has every link, group and map of the real thing.
We should have done it first: it found a fault that could have wasted a run of 500 machines.

## The readouts never connected

`prepare` asked all 4,000 groups for their owner at once, and every readout in the same order. That is 1.6 million questions on 200,000 new links. Answers took over a second, so
each route asked the group's other replicas too. After 2 s the client hung up on links that were still shaking hands, and dialled again. In two runs out of two the machine
stayed fully busy, and readouts gave up after a minute. At 153 nodes there had been no sign of it.

| Option | Result |
|---|---|
| Eight nodes at a time, in a random order, each with its own deadline | All connect, in 20 s to a minute on that machine. **Chosen** |
| Ask each node about one group only | Not built. The first burst would then meet loans and failovers, and make 3,500 routes |
| Don't hang up on a handshake before the transport's own 5 s | No clear gain, and a healed partition would be noticed later. Not kept |

With TLS, 400 readouts and 100 nodes, the slowest readout had prepared after 42 s before and 23 s after; with the third option too, 18 s. Those are single runs on warm nodes, and on cold
ones the new code took 46 s. Readouts that skipped `prepare` needed 37 to 45 s to get a first round of puts saved, with the third option or without. That storm did end. It had about
17 times as many handshakes for each core as the real Ring would.

## The benchmark's own faults

It allowed for a link from every worker to every node, and so started 76 processes where 21 do. It fixed the start before they had connected, and when most of them had died
of being late, it waited for the drain all the same.

Then an overloaded run reported a violation: a node was still 11% full 30 s after the drain. We suspected a leaked replica, or a follower whose bulk link was stuck, and found neither in
four overloaded clusters of 56 nodes. Those had no warm-up, which was the cause. Share 0 has one second in which to close the warm-up's run, and only if its puts are answered. Otherwise
the half-built events stay until the workers have gone. A short run on 500 nodes, overloaded on purpose, did it again: all 10,201 events left were the warm-up's, and every replica agreed with its owner.
They now time out after 5 s, and the same run then ended empty. No check was changed. The first run's state was not kept, so that it had this cause is an inference.

## The runs of `halden`

| Build and scale | Outcome |
|---|---|
| The new `prepare`; 60 s, 256-byte fragments, 0.01 | `ok` |
| With [shared rounds](../decisions/sharing-rounds.md), 0.01 | No violation, and 367 puts not saved, at the farm's start |
| `7d0efea`, 0.005 | All 120,000 events finished, with 3,391 puts refused. We stopped it by a time limit before its report |
| `7d0efea`, 0.01 | The violation above, and 179,571 puts not saved |

The host seemed to slow down as the day went on, so they don't compare builds. A farm that starts on a backlog takes all the CPU that there is, and here that is the nodes' and the readouts' too.

## What else showed

- The controller's leader took 1.8 to 3.9 times the median node's CPU. In a profile just after it took over, it used 0.18 of a core in all, with no hot spot: 500 reports a second,
  their answers, and the planner. Beside the 0.4 of a core that a node takes at the full rate, that would be within the target of 1.5. We left it.
- We killed the controller's leader, and later froze 250 nodes for 6 s each, over some 20 s. There was no violation, and puts were all saved again about 25 s after the first refusal.
  19 leases ran out; we didn't trace them, but many groups had no majority for longer than a lease.
- Claims are 13 to 28 s out of order. At this rate a node holds a range or two of the backlog, and its watchers take that whatever its age.
