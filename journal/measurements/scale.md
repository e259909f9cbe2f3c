# Scale on separate machines

The plan was 50 machines, then 200, then 700. Requests for 70, 64, 246 and 16 machines were refused for want of capacity, and others were
filled in part. The most that ran at once was 237. The full size was not asked for again: 500 nodes need 4 cores each here and their load 700
more, which is past the 2,048 cores that could be had, and 2 cores had failed at 38 nodes. [The results](scale-results-0.4.md) are apart.

## The first 49 nodes collapsed in every burst

They had 2 cores each, 200 events/s a node, and 400 readouts. Puts waited 5 to 6 s and thousands were refused. The profiles showed:

| Where | What | Done |
|---|---|---|
| Node | The optimising compiler took 39% of the JVM's CPU, half a minute in | Smaller compilations: 6% in the next run, profiled later in it |
| Node | A 2 ms linger holds two fragments of a readout at this rate, and a node's cost goes by messages | The linger follows the round trip, up to 10 ms |
| Client | Any reply later than 80 ms made it ask three replicas about that group, just when all were busy | "Late" and "silent" follow the round trip too |
| Client | Each node that was heard again made it visit its route to every group: 392 here, 4,000 at full size | Only waiting routes are visited |

With the linger, compiler and "late" changes the run was better and still not lossless: bursts waited 3.4 to 5.7 s. evbuf then used about 0.55 of
a core, the tunnels 0.7, and a quarter of the machine was stolen by its host. The next run had all four changes and 4-core machines, and
was `ok`. So we don't know how much of the cure was the code, and how much the cores.

## Changed from reading, for sizes not reached

- The controller sends edits, not maps. A map of 4,000 groups is about 300 KB, so sending it to 500 nodes would cost 150 MB a change.
- Every node encoded the whole map on each edit just to learn its size. It now uses the size at its last checkpoint.

## The clocks

A stated clock error of 100 ms let clocks 112 ms apart show 12 false violations, and would have hidden real ones of 99 ms. Shares could have
compared clocks over a port of their own, but then each needs another's address. They ask the nodes instead: each sets its clock by the first
node's, and bounds the rest by round trips before and after. The error has since been 4 to 21 ms, the most in runs of seven minutes.

## `storm` on one machine

It took 4.6 ms an event and held 544 elections. We suspected threads sized for 32 cores, but those were already capped. Profiles of a
smaller copy showed:

| Cause | Share | Done |
|---|---|---|
| Each of 50 JVMs ran the optimising compiler on the same code | a third of the nodes' CPU | Left out when nodes outnumber cores |
| The load's collector, set for 10 ms pauses | a quarter of the load's CPU | The parallel collector in the extra processes |
| With answers slower than 100 ms, a worker's comparison of nodes was stale when it ended, so it compared again | 69 events finished in the first 3 s | Each comparison ends in a claim |
| A worker called every answer late after 80 ms, and asked three replicas about it | from reading | "Late" follows its round trips |

With all four it was `ok`, at 2.7 ms an event and 12 elections. They were not measured apart on a quiet machine.

## Claims 36 s out of order in `deep`

We blamed the dead node's successors for having more to drain. The records showed three other things:

1. Events whose claim died with the node sat out a lease of 10 s, while the front of the backlog moved on by 30. The checker took them for
   waiting. Leaving them out gave 10 to 14 s on the same records. That corrected the measure and sped nothing up.
2. A claim ran on into its group's next range, up to two rounds of the deck younger. It now stops before a bunch of younger events.
3. In the farm's first 4 s, 400 claims of 4 MB are under way at once and arrive in any order. That remains: p99 is 7 s.

## 180 and 153 nodes

The first run, on 180, was started too late for its warm-up, and its bursts waited 4 s even once warm. `status` named a few slow owners, most
of them neighbours. We took them for bad machines and ran again without 27. Six others took their place, so that was the wrong cure: among
hundreds of such machines some are always near their limit, and the bare pipeline, tried in between, passed on all 180.

The slow owners took in 18 to 22 MB/s. That is just what the lobby then let in while 8 MB were uncommitted, 512 KB a tick, so the lobby may have
held them there. It has since been doubled for another reason, and not tried on many machines. Next to try: that; fewer packets to followers
and readouts; and handing a slow owner's groups to its followers, which send nothing but acknowledgements.

The stalls of 1 s every 6 s fit a checkpoint every 5 s. One of seven heaps looked at had grown nearly to its limit, and virtual disks
slow down once all of a large file has been written. Neither was confirmed. All three guesses were wrong: it was [the deck](../decisions/seats.md).

The records of 7.3 million events took 22 MB in 54 files, and the merge 4.5 s.

## 50 nodes again, of one core and of three

With [loans](../decisions/slow-nodes.md), one-core machines went from 67% of the bare pipeline to 71% on one set and 90% on another; sets differ more than builds do.
On the first set we took the workers' backlog for a lack of CPU. With three times the workers it was gone: each has one claim out for 32 slots,
and a claim took some hundreds of milliseconds.

Three cores a node would have fitted 500 nodes and most of their load into 2,048 cores, but there the bare pipeline itself collapsed in a full burst. That was
its first run on those machines, and so was its collapse at 11,250 on the second one-core set, so cold machines may be the cause. We ran evbuf at 70%, and tried no higher load. We did not run 500 nodes.

## Why the put p99 is several times the bare pipeline's

Only partly answered. The bare pipeline has no backlog to drain and counts no batching. With claims yielding to puts, and load machines that
were not themselves short of CPU, the ratio on 12 nodes fell from 8 to 3.6. In calm seconds it is still 2.4, of which the readouts' beat of up to 16 ms
could explain a third.

## A thousand nodes

The first try, on 184 cores, never formed: heartbeats alone filled the tunnels. A profile also showed nodes encoding and decoding whole maps, because
edits came later than the 150 ms that they waited. That wait, and the spacing of hurried reports, now grow with the cluster. The second try had those
changes and 496 cores, and formed in 16 s. We don't know whether the changes were needed for it.

## Wrong guesses and mistakes

- We expected the kill to set the longest wait. It was the farm's start, two seconds earlier. We then expected claims to crowd the event loop, but on
  two-core nodes the loop was 36% busy: they crowd the network.
- A collapse on 38 nodes was largely the load's. One thread ran 40 readouts, and first touches of new heap pages, dear in these machines, took 14% of
  its CPU. With two threads and a heap touched beforehand, 414,000 refusals became none.
- Fewer false elections on one-core machines ([the timeout](../decisions/failure-timeout.md)) did not raise their lossless rate with 400 readouts.
- The records of the first run of `deep` were lost before they were merged, so it is not reported.
