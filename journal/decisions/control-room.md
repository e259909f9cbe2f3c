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

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| It says | When |
|---|---|
| still forming, short of zones | Too few nodes have joined, or they are in fewer zones than there are copies. |
| groups have two histories | A rolled-back disk was noticed too late. [Choose one](../../docs/recovery.md#two-histories). |
| groups have two copies in one zone | A node has [changed its zone](../../docs/operations.md#move-a-node-to-another-zone), and its copies have yet to be moved apart. |
| groups lack a majority | Half or more of the voters that a group's logs name are silent or incomplete. If they are lost, [salvage](../../docs/recovery.md#salvage). |
| salvaged groups have only one voter, or wait for payloads | Their heir is full, or a survivor is silent. See [Salvage](../../docs/recovery.md#salvage). |
| node has set aside events | It holds some that a salvaged group may lack. [Dump it](../../docs/recovery.md#replicas-that-are-set-aside). |
| nodes hold events of a run that the controller has forgotten | It is restored once every group has a majority. If its number was used anew, [dump those nodes](../../docs/recovery.md#dumping-a-node) instead. |
| groups wait for an absent node | A restarted replica that the group needs hasn't heard from all its voters. |
| ranges hold far too few or many events | An open run's event spacing is off by 16 times. |
| full, refused | A node refuses new events, for space or in an overload. From 80% it gives the level. |
| event lacks a subdetector, or waits for room | Half-built events have [stopped a full buffer](../../docs/monitoring.md#a-buffer-full-of-half-built-events). |
| subdetector is silent | Recent events waited over a second for it while others sent, or events are stuck without it and none has been complete since. Its silent readouts are named. It is not said within 5 s of an outage, or while an overload refuses a fragment for each event. |
| fragments are late or missing | The same, of all subdetectors, or of over half and more than eight. |
| no worker claims or finishes | An event has been ready for 2 s, or 15 s of input is unfinished (5 s, if claims fail), and none is being finished. A run is named if the farm keeps up with the others, and has left its ready events for 4 s. |
| the farm is too slow | An event has been ready for 4 s, the backlog is 2 s of input, and the farm isn't 5% faster than the input. |
| other workers have a backlog | Some stage's workers fail or are absent, and the other stages have 2 s of the farm's work, with an event that has waited 4 s. No farm is called too slow meanwhile. |
| run keeps events for its `--claim-after` | The buffer or the run's share is 80% full, mostly with such events. |
| deleted events keep their room | The buffer or a share is 80% full, held events can't take half of that, and a run with a given `--retry-window` has finished events. For the buffer, these must be enough to take half. |
| the farm has a backlog | It is catching up, but the buffer is 80% full, mostly with ready events. |
| an archiver fails | It released an event or lost it twice, and its group has archived none since. |
| nothing is being archived, archiving is too slow | A kept event has waited 30 s, or the buffer is 40% full, mostly with kept events. |
| the busy signal is up | [The signal](../../docs/running-a-fill.md#the-busy-signal) was up in the last 3 s. |
| clients report puts | They ended in `NO_MAJORITY` or `UNKNOWN`, with no outage in the last 15 s. A single report counts only while nothing arrives. |
| node or server is down, zone is out | The controller hasn't heard from it for 3 s. Nodes [taken out](../../docs/operations.md#take-a-zone-out) or [declared lost](../../docs/recovery.md#declare-a-node-lost) aren't down. |
| groups wait for a node, node holds groups up | A replica [waits after a reboot or a restore](../../docs/operations.md#restart-a-node), and its group has no owner. |
| node is back on damaged or older data | It is listed as `untrusted`, and takes no part. It rejoins empty once its groups have a majority without it. |
| node won't rejoin | Its damaged or older data may have events that their group lacks, after a salvage or two histories. [Dump it](../../docs/recovery.md#replicas-that-are-set-aside), and start it on an empty folder. |
| node is refusing links | It has other credentials or another version, and the finding says which. It is listed as `incompatible`. |
| node is up, but not heard | It answers the status, but no report of it reaches the controller. It is listed as `cut_off`. |
| node is back on an empty disk | Another node answers at its address. It is listed as `replaced` until its groups are repaired or [salvaged](../../docs/recovery.md#salvage). |
| events timed out | In the last 15 s, they went on incomplete after their run's `--incomplete-after` or `--full-after`. |
| events are stuck | They have been filling for over 4 s, though later ones are complete or nothing arrives. |
| worker has renewed its claim | For two leases, and at least 20 s. Give a slow filter a longer lease. |
| worker has held its claim | For 20 s without a renewal, and twice as long as the run's last finished claims took. |
| worker claims events and doesn't finish them | A claim fails for every ten that finish, and within 30 s ten of its claims were seen again in a later attempt. |
| events were quarantined | In the last 15 s, or they are still in the buffer. |
| node is unfit to own groups | It is [far slower than its neighbours, or cut off](../../docs/architecture.md#a-slow-node). `--json` has each node's verdict, reason and weight. |
| node is slow | For 3 s, its fsyncs or reads have taken 150 ms or its puts a second. |
| readout is late | Its [lag](../../docs/monitoring.md#readouts-and-workers) is 0.5 s above the median of the run. |
| run goes on without a subdetector | An operator left it out of an open run. |
| the controller is down, groups are electing | It has no owner; or a group has had a majority but no owner for 2 s. |
| groups are short of a copy, have fragments of which no copy can be read | Those are [read again, and hold drains up](../../docs/recovery.md#unreadable-fragments). |

| Figure | How it is taken |
|---|---|
| Rates | Over 3 to 15 whole seconds: enough for 500 events. They are about two seconds old, and exact if the nodes' clocks agree. A rate is 0 once its silence is over twice its longest recent pause. |
| Counts of events | From reports up to a second apart. A group without an owner is left out, and the events that lack a subdetector are sampled. |
| Dead time | The share of the last 15 s in which the busy signal was up, at the node that saw most of it. One that may have been cut off counts only while no other ran and knew better. |
| Countdown | To the busy signal, or to a full buffer if the trigger goes on. From the events that arrive less those that leave, so repair is no growth. |
| Refused | Fragments that an owner answered with `FULL`. The sentence adds the stopped groups' share. The history adds the puts that clients say found no majority or ended in doubt. |
| Last copy | Payload that is on a majority and awaits its other copies, and the oldest's age. This is normal, and changes no state. A replica that has waited a minute counts as short of a copy, and its payload as repair. |
