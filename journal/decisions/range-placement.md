# Placing ranges and groups

## The problem

Keys rise. An ordinary range-partitioned store therefore has three hot spots: puts at the top, claims and deletes at the
bottom. No split point helps, since the load is always on one side of it.

## Options

From a queueing model of 500 nodes at 70% load, made before the system was:

| Range to group | Busiest node over the mean | Wait |
|---|---|---|
| `range mod G` | up to 500, when the stride of event numbers shares a factor with G | |
| `hash(range) mod G` | even in the long run | p99 six times longer, as ranges bunch |
| Rounds of G, each starting at a hashed seat | 1.10 at worst, over every stride tried | the shortest |

Hashing single events was never an option: a readout would send each node 20 fragments a second, one a message. The bare
pipeline saturated a one-core node that way at the target load, and needed 50 to 70% of it at widths of 40 to 80.

We deal in rounds, with a width of 64. Dealing had an unplanned benefit: a group gets exactly one range a round, so
`round × width + offset` numbers its events densely, and the bits of finished events compress to almost nothing.

## Groups to nodes

With random triples a node of 24 replicas has up to 48 peers. We estimated their heartbeats at 1.5% of a core, against a
target of 2% for a whole idle node. Taking followers from the next 8 places of a ring gives 16 peers, exact balance, and
2,000 distinct triples rather than 4,000 at 500 nodes, which halves the chance that two simultaneous deaths cost some group its majority
(4.7% against 9.2%). Dealing to the ring in order would send a node three ranges within 5 ms and then none for 300, so the deck
follows the golden ratio round the ring instead.

Measured in `main` on six nodes, with one killed: the busiest node served 1.18 times the mean number of claim requests.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

By default a node owns 8 groups and follows 16. The nodes are laid out in a ring, where those with close names are far apart. A node shares groups only with its 16 nearest neighbours.
That bounds its heartbeats. In a large enough ring two nodes share at most three groups, so a dead node's work is spread thinly.

| Setting of `run open` | Default | Meaning |
|---|---|---|
| `--event-spacing N` | inherited, or 1 | [How far apart](../../docs/run-options.md#spacing-and-width) the event numbers are, up to 2^48. |
| `--range-width N` | 0, automatic | Consecutive event numbers that go to one group. Wider makes larger batches, narrower a more even load. Automatic is 64, or 128 from 16 nodes up, [fitted to the size of events](../../docs/run-options.md#spacing-and-width), halved until a range has at most 32,768 fragments, times the spacing. |
