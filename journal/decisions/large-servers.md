# A large server is one thing to its operator

**Problem.** One thread makes a node's decisions, so a node uses about four cores. Several nodes on a machine use them all, but each needed its own
unit, file of settings and ports. The status showed eight of 24 nodes, and a drain needed eight addresses.

Since 0.17.0 a server has [a node for each core, in shared processes](a-node-a-core.md).

## Running the nodes

| Option | Verdict |
|---|---|
| Shards in one JVM | Not built. Each would need its own log, space account and peers, so it would be a node that shares pauses and crashes |
| A command that writes a systemd unit for each node | Not built. It needs root, and gives nothing in a container |
| `evbuf server`, a small process whose children are ordinary nodes | Chosen. It costs one JVM with a heap of 64M |

- The first start fixes the layout in `server.json`, on the system's disk. Scanning the drives alone would take a boot without them for a first start.
- Only the set-up makes the nodes' folders. A missing one then means a drive that isn't mounted, and no empty node takes the place of a good one.
- Four cores a node is a rule of thumb, and no sweep has tested it. Nodes aren't pinned to cores or memory banks, and that wasn't tried.
- The map has no record of servers. A server is the nodes of one host and one zone, so nothing stored has changed, and a zone can still be a rack.
  So `cluster wait` learns of a new server's nodes [from their reports](../bugs/wait-ends-before-a-server-has-joined.md).

## What three servers of eight nodes showed

`LargeServersTest` runs the planner, and `LargeClusterTest` the simulator.

| Question | Before | Now |
|---|---|---|
| Owners, first followers and replicas of a node | 8, 8 and 24 on all | The same |
| Copies, and the controller's voters, in different zones | Yes | Yes |
| Most groups for which a node is first in the target once a server is lost: of 3, 4 and 5 servers | 12, 12 and 13 | 12, 11 and 10, the least possible |
| Replicas given to the first node of a dead server to return | **192**, all of that server's | 24 |

The last was the serious one. With three zones only the lost server's own nodes can repair it, and they never return in the same instant.
The first back was told to copy eight times its share, which would fill it. Now a node that has been heard for under 30 s takes only its own share.
A fixed cap on a node's replicas was rejected, since a zone that is left with one node must in the end hold every group.
So nodes that return over 30 s apart, as when new drives are filled at unlike speeds, still take too much at first. The balancer moves it back.

Left as it is:

- With 8 servers of 8 nodes or 3 of 16, up to three consecutive ranges have their owners on one server.
- Elections don't go by the order of a group's target. When one of three idle servers was stopped, the others owned 116 and 76 groups 12 s later, where 96 is even.

## The loss of eight nodes in a burst

One run, on one host of 32 AMD EPYC cores with files in memory: `main` for 15 s at 8,000 events/s, on 24 nodes. The controller's server was killed in the burst, and restarted 8 s later.
Its 65 groups served again after 173 ms in the median and 269 ms at most. No put was refused, the longest took 1.1 s, and every group had its copies after 12.5 s.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Fixed by the first start, in `server.json` | Default |
|---|---|
| `--drive` | The data goes in `--dir`, and `--capacity` is required |
| `--nodes` | One for four cores, or fewer if memory is short. Each drive gets the same number, and at least one |
| `--capacity`, of all the nodes together | On each drive, 90% of what the smallest has free, or as much as the [memory](../../docs/operations.md#size) allows |

- A node's share of the events, and so of the writes, follows its capacity less its reserves.
- No zone can fill more than a third of all the room, or a fifth with five replicas. If that costs 5% or more, `cluster init` and the status name the zones to enlarge.
- A node whose folder is missing isn't started, since its drive may not be mounted. The others run, and the server keeps trying.
- If `server.json` is lost, the server finds its nodes on the drives.
- The status and the commands below know a server by its host, as `buf1`. Servers that share a host go by their zones.
