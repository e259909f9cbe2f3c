# Scale on separate machines

The plan was 50 machines, then 200, then 700. Requests for 70, 64 and 246 machines were refused for want of capacity, and two
others were filled in part, so 62 is the most that ran at once. docs/scale.md has the results.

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

## Wrong guesses and mistakes

- We expected the kill to set the longest wait. In the 38-node run it was the farm's start, two seconds earlier, at 1.75 s, and in one
  run of `deep` too. Claims on a backlog read from disk and send 4 MB replies on the loop that serves puts, with no cap on their
  share. That cap is the first thing to try, and would also lower the p99.
- We took the machines' clocks to agree within 100 ms. After 50 minutes they spanned 123 ms, and `storm` reported 12 stale actions accepted.
  All were keeps on the fastest clock, followed at once by the archiver's claim. The benchmark should measure the error itself.
- The records of the first run of `deep` were lost before they were merged, so it is not reported.
