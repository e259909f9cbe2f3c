# What the control room is told

## The problem

Operators' trials of 0.5.0 found that the status misled in the worst failures. A trigger that obeyed the busy signal made a dead
subdetector look healed, since no new event lacked it. A lost majority read "Data is flowing". Dead time was shown nowhere, and the
history had a row for each symptom, each with the same refusals.

## Decisions

**The headline is the loss.** A sixth state would have broken scripts that test for `DEGRADED` or `STOPPED`. So `losing` is a flag
beside the state. No node sees a stopped group's puts, so their share is that of the groups.

**Wrong causes are fixed where they are measured.** Waiting a few seconds before any finding would have been one rule for all. But
`evbuf status` has one sample and no memory, and every true finding would have come late.

| Wrong cause | Why | Now |
|---|---|---|
| An overload after a drain | The cause was guessed from the fill level, which is newer than the rates | Owners count what they shed |
| A slow disk after a freeze | One fsync spanned the freeze | Slow means three seconds of the node's own ticks |
| A slow farm | A dead or starting farm's rate was averaged over 15 s, and one old event counted as a backlog | A steady count that misses a second has stopped. A backlog is two seconds of input |
| A silent subdetector | Lateness ran on while nobody sent, or while the cluster held puts up | It runs only to the node's last fragment, and is ignored in a disturbance while events complete |

Two more showed in a long trial on eight nodes. A farm that died just after a pause of the trigger was slow for 4 s, as that pause passed for
its habit. So only pauses while it had input count. And an archiver was blamed for a lease that a lost majority had cost it. So one lost lease
doesn't count: a dead archiver shows as nothing being archived.

A subdetector stays silent until an event is complete again. At first that also needed the busy signal to be up. But a fast fill raises
the signal early, it falls again, and a trigger that stayed paused then cleared the alert.

A first try ignored the farm after any wave of elections. On starved processors the balancer hands groups over all the time, and a
missing farm went unnamed for 20 s. The rule now also needs a pause in the puts.

**Episodes.** Merging all conditions that overlap fails as soon as one lasts for days, like a subdetector that is left out. So findings
are acute or standing. An episode lasts as long as its acute conditions, and only it is charged costs. Dead time is the difference of
the cluster's own clock, so it agrees with the run's summary, and what passed while the page was down is not lost.

**Alerts.** `EvbufMajorityLost` subtracted the scraped owners from the groups, so a node that wasn't scraped looked like a loss. Each
node already learns of stopped groups for the busy signal, and now exports that count.

**Discovery comes from the map**, so that a dead node stays a target and `up` says 0. The map holds no HTTP port. Reports could carry
one, but a new controller has no report from a dead node. So a node assumes that the others' two ports are as far apart as its own.
