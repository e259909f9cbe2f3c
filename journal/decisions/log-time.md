# Time in the log

**Problem.** Leases and filling times ran on the owner's own clock, and each new owner began them again. With a node that kept
lending and regaining its groups, a dead worker's lease of 11 minutes was still alive after 90. Events replayed after a restart
also looked new, and so lost their turn to other groups' events.

**Options.**

| Option | Cost | Why not |
|---|---|---|
| Wall-clock deadlines | None | Machines' clocks must agree, and an outage uses up every lease |
| A clock entry at a fixed rate | 4 entries a second in each group for a quarter-second's precision | An idle cluster never rests |
| Elapsed time on every entry | 9 bytes an entry, 9 more in a held event's image, 8 in a deleted one's | Chosen |

A new owner carries on from the last stamp, so log time stands still between owners. A stamped entry begins with a zero, which
no command's tag is. That also tells the entries of formats 1 and 2 apart, which are applied by their old rules at time 0.

**Quiet groups.** What an owner hasn't logged is lost with it, so a quiet group with events logs ticks. The gap is a third of
the quiet time: about 15 entries in the first hour, and at most a third of any owner's time lost. An empty group logs none. A
first gap of 250 ms for everyone would have added several entries after each range of a large cluster, whose groups are busy
only every few seconds. So it starts at 250 ms for a new owner and grows to 10 s.

**Grace.** A standing clock isn't enough: a worker needs time to find the new owner. An owner ends no timer in its first 10 s,
or the timer's length if that is less, unless it is 30 s overdue in log time. That needs no stored state and can't add up. Leases have since got [a longer grace](loop-promises.md#leases-through-faults).

**A trap.** Counting a lease from its stamp would charge the commit to the worker, and a stalled disk would expire leases as it
granted them. The granting owner counts from when it applies the entry, and only its successors use the stamp.

**Checked.** With the owner killed every 5 s, a lease of 60 s outlived 25 changes before, and now ends
(`FailedClaimScenarioTest`). The scenario of a whole-cluster restart passed before too, because a simulated host keeps its clock;
`ClaimRulesTest` moves the state to another clock. The stamp's cost in throughput was not measured.

## Outages in an event's turn

A standing clock suits leases, but [let a run with a head start pass](../bugs/outage-lengthens-a-head-start.md) events that had waited through an outage. So an owner's first entry, `Resume`, now has the group's `Outages`: up to 16 gaps, and that owner's date. Only turns and a claim's age count them. It costs one entry in each term that logs anything, of 300 bytes at most. The options were weighed on paper:

| Measure of a gap | Fault |
|---|---|
| The two owners' dates | Every failover between clocks that differ adds their difference |
| The new owner's own clock | It knows nothing from before its start |
| The date, if the replica has had no owner since its start | A restarted follower hears a quiet group's last entry minutes late, and takes it for new |
| The date if the last entry is older than the replica's start, and otherwise its own clock | Chosen. A wrong clock matters only within its error of a start |

A new owner applies its predecessor's last entries as it is elected, so the time of applying would hide the gap. A replica therefore dates each entry by the earlier ones too, and allows 1% for the clocks' speeds.

The entry goes with the owner's first command, and not with its first tick. Otherwise an owner that died in between would leave events under an older owner's date, and they would seem to have waited through an idle time before they came.

The simulator's `HeadStartRule` now sees ages that include the gaps. Once a seed has upset a clock, it no longer bounds the growth of an age across a change of owner. It judges all else as before. Without that excuse, one seed in 344 failed: a node had restarted with a wrong date, and the next owner, which had started seconds before, counted a gap of 14 minutes.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

This holds alike for leases, `--incomplete-after`, `--full-after` and a leave-out's wait.

- Time without an owner doesn't count. Nor does the time that calls wait to get into the node, up to 30 s.
- A new owner gives clients time to reach it, 10 s at most: a timeout's length, 4 s for a leave-out, or twice a lease and at least 3 s.
- An owner that was frozen, or couldn't commit, gives clients as long as that lasted, up to 10 s.
- Since 0.16.0, a wait for a fragment starts again while a salvaged group has too few copies to take puts, unless one of its nodes is 85% full. So it does at each new owner of a group that holds events of a run which was open at its salvage.
- An unrenewed lease still ends, even if owners change every second. That takes at most about 1.5 x (lease + 30 s), plus the time without an owner.
