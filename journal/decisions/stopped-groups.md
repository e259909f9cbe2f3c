# Counting stopped groups without the controller

**Problem.** With one node of six dead and another restarting, a quarter of the groups had no owner for a minute. The busy signal stayed
clear, and the trigger fed them. The signal must rise when too many groups are stopped, fall without a put, and work when the
controller's group is among them.

The costs are worked out for 500 nodes and 4,000 groups, not measured.

| Option | Cost | Why not |
|---|---|---|
| The controller counts | None | It may be stopped too |
| Replicas without an owner say so | None at rest | A group with no survivor says nothing, and a follower that is cut off accuses a healthy group |
| Every owner reports to a few tellers | 1,000 messages a second at each | The tellers may all be dead, and choosing others is an election |
| Gossip the age of each group's last sign of life | 4 KB in every packet | Six hops of half a second are as long as the 3 s to be measured |
| **Gossip each group's distance from a replica that knows its owner** | 4.5 KB to 14 peers once a second | Chosen |

A replica vouches for 3 s after it last knew an owner, so a failover changes no distance and sends nothing. When the last one stops, the
distance counts up past the gossip's reach in a few ticks. Evidence is only ever positive, so one broken link proves nothing.

In the simulator, six nodes raise the signal 2.9 to 3.9 s after two are killed. After a freeze they take longer, since the survivor must first time out.

## A zone that is cut off

Its nodes see nearly every group stopped, and so does the lone survivor of a real outage. No node can tell the two apart, but a client can:
it reaches the other side or it doesn't. So the gossip also carries each node's distance. A node that reaches under half of them marks its
answer as doubtful, and the client asks others for half a second before it believes that. Such a node counts dead time only while
a client believes it. Otherwise the zone's count would win when it came back, since the nodes take the largest.

An even split is believed on both sides. The trigger then pauses, though clients might reach an owner of every group.
