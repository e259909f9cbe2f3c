# Lost nodes, and zones that are out

## Declaring a node lost

A restart beside a dead node stopped their groups for a minute, and nothing could shorten it.

| Option | Verdict |
|---|---|
| Treat the node like one whose disk is gone | Unsafe. It may be alive with its disk, and the group would go on in the same era, so it could never see that it had diverged |
| Only a record in the map | The controller is often among the groups that wait, and can't commit it |
| Only an order to each node, in memory | Forgotten at the next restart |
| An order to the controller's members that does what their timer would, then a record in the map | Chosen |

Nodes save the map only with a checkpoint. So the call returns only once a majority of each of the node's groups has made one. Those that
haven't heard can then never make a majority with the lost node. Its record stays in the map for good, at some 50 bytes.

## Taking a zone out

It may stop only once the other voters hold every live payload. Under load a single check is stale at once, because the zone's nodes go on
making majorities. So a follower that is out stays a spare, and counts toward no commit. From the first good check on, the condition then holds by itself.
It is chosen again only if the rest are no majority, which is a further failure.

Targets aren't rewritten, so the groups go back to their owners by the usual rule. The first version didn't get them back for minutes: the
receiver took the handover for a loan from a slow node.

The share of the rate that the command prints is arithmetic on payload copies, and has not been measured.

## The test of all the routine work

`MonthsOfRunningIT` failed its first two runs, at the restart beside a lost node: a trigger that obeyed the busy signal got `FULL`. A client
doesn't send a put with less than two round trips left, and took any such put for an overload's once an owner answered. A unit test covered
this, but only with instant round trips. Now a put that spent over half its time without an owner gets `NO_MAJORITY`.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

- The zone first hands its groups over. The command returns once the other voters hold every live payload, and commit without it.
- It is refused if a group or the controller would lose its majority, or a dead node elsewhere has yet to be repaired.
- The zone's nodes aren't repaired until the time is up by the controller's clock, or a node of another zone fails. Repeat the order to set a new time.
- The other zones take all the writes, so the top rate falls to their share of the nodes. With three zones, that is two thirds.
  With five replicas it falls by another quarter.
- With three replicas, the zone's groups have none to spare meanwhile. Restart no other node.

`evbuf status` offers it when a group waits. It is refused while the node reports or answers, or if one of its groups has no majority up without it.
A new controller listens for 3 s before it decides. An address means the oldest disk that is still looked for there. Once one there is lost, name a later one by its id.
