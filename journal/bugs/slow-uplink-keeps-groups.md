# A node with a slow uplink can't hand its groups over

Status: fixed

**Found by** the record tester, a model.

**How it showed.** Three nodes took 10 MB/s, and one's uplink fell to 10 Mbit/s for 60 s. Its groups finished no event for 54 to 63 s, and every change of the run ended in `UNKNOWN`. A full cut cost 0.6 s.

**Cause.** A handover needs its receiver to have every entry within about 2 s. The entries queued for up to 30 s, and after each try the group took more puts.
Heartbeats passed and the data links moved, so nothing deposed the owner.

**Fix.** `UplinkMonitor` has an owner resign once its entries have taken over 1.5 s to commit, for 2.5 s on end. It asks its furthest follower to stand, drops what its data links have queued, and counts as badly linked for a minute.
A majority of the voters, without the owner, must each get its data at least 1 s late, and commit their own entries within 0.5 s. One of them must be fit to own. A full follower reads its link, and so fails
the first test. Nodes that are all slow fail the second.

**What failed.**

- Groups came back within seconds. Packets that were still queued carried the node's health from before it resigned, and overwrote the newer word. A data packet that is 1 s late no longer does.
- A plain limit of 4 s left a band in which an owner could neither hand over nor resign. Puts were saved, but no change of a run succeeded for 25 s.
- At first the whole majority had to be fit to own. A node that had resigned and recovered then kept the next slow one in place for the rest of its minute, which stalled groups for 19 s.

**Cost.** Two numbers in each packet between nodes. Calls under way are in doubt, as after a crash. Only an owner's load shows whether an uplink has recovered, so groups return after a minute or more, and may stall for seconds again.
A node with no entries under way passes for quick. So [nodes that are all slow can resign in turn](slow-nodes-resign-in-turn.md). An owner that the others need for a majority [resigns in vain](slow-owner-resigns-in-vain.md).

**Tests.** `SlowUplinkScenarioTest`. The cases in which a node gives up its groups fail without the fix. The other two guard against needless resignations.
`NeedlessRefusalScenarioTest` needs a put that is over 3 s late, and the larger packets alone took that from its three seeds. It now adds seeds until one has such a put.
