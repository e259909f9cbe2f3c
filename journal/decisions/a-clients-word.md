# What a client's word can do

## The problem

A tester, a model, wrote clients that had a role's credentials and said what was not so. One ping [stopped the cluster](../bugs/one-ping-stops-the-cluster.md), and a few complaints [moved its groups](../bugs/made-up-complaints-take-groups-away.md). A bug in one of our own clients could do the same. So every request was read for what a node takes on trust.

## The rule

A client's word affects its own calls, or comes with proof, or only confirms what the node has seen for itself. What is left belongs to the role's job.

| Word | From | What it does |
|---|---|---|
| A later lineage | Any role | Its own calls are refused. The node stops only for a sealed one |
| It can't reach a node | Not an observer | It counts as one link against those that get through, and only after the accused has called the roll. Groups move, and no put is lost |
| Groups are stopped | Any role | A node that sees them stopped too counts that as dead time |
| Its puts lag or have waited | A readout | It can raise the busy signal, as it could by putting. That fades once it stops |
| Its refusals and writers | A readout | They go into the summary and the status. Only the client knows them |
| It failed on an event | A worker | Three workers' failures quarantine the event, which keeps it |

One program with many links still counts as many clients. Counting hosts would stop that, but the clients of one host are often cut off together, and all of a small site's may be on one.

## The proof of a salvage

A node that is cut off from the heir can't check a client's word, and [the fence](salvage-fence.md) needs it to stop all the same. So the word needs a proof that only a node can make. These were weighed by reading.

| Option | Why not |
|---|---|
| Ask the peers, and go on after a wait | The former majority would go on too |
| Ask the peers, and wait for all | One ping stops a cluster that has a dead node. It is the rule only [before level 15](../bugs/unproven-salvage-stops-a-level-14-cluster.md) |
| Believe only operators | A new readout would no longer stop a former majority |
| A secret in the map | Every client may read the map |
| A signature in a field of its own | Clients of 0.17.0 wouldn't carry it, and a map of level 14 can't store it |

So the id itself is the proof. It has the salvage's second, and 30 bits of an HMAC of that and the cluster's id, under the node role's password. Every client carries it already, and no layout changes. A guess is right once in a billion, and takes a link of its own. Without credentials anyone can seal, and anyone can be an operator.
