# One large run that tells everything

**Problem.** A minute of 500 machines costs 22 core-hours, and their hosts differ twofold from hour to hour. Two runs on 340 nodes both failed, and so said neither what rate is lossless nor what the machines could have moved.
Each step started new JVMs for the load, warmed them for 19 s, and was played and drained to its end however badly it went. One lost machine of the load ended the series.

[The manual](../../testing/benchmark.md#rising-steps) says what happens now.

## The bare pipeline

It runs in the agents, on the project's own links and data file. A range has 128 events, and each of the workload's readouts sends its part of one as a message of its own.
The owner and one follower checksum and sync it, and the other follower syncs 32 bytes. It then leaves once more, as whole events. Claims and deletes cost nothing.

| Choice | Why | What lost |
|---|---|---|
| After the nodes' warm-up, and before the forming | The warm-up takes the whole machine. An overload beside a formed cluster would start elections | Running it while nodes are idle anyway: they never are. Only its handshakes and a slow first step overlap the warm-up |
| One link from each machine of the load to each node | Those paths are open already, and 160,000 more handshakes would take long | A link for each readout. So the pipeline has fewer sockets than evbuf, which makes it the harder yardstick |
| A rate is held if 99% of the puts are answered in the readouts' memory time, the backlog grows by under 5% of the input, and 95% reaches the workers | It has no way around a slow node, so a bound on the longest put would measure the worst of 400 machines | |
| Steps of 4 s, each 15% higher | Twelve fit in a minute | So the true limit lies up to 15% above the figure, and one noisy step ends the search early. Both flatter evbuf's ratio |

On four shared cores, with four nodes, TLS and one disk, it held 2,528 events/s and failed at 2,912. That is one run.

## Steps

- **A share's process now outlives its step,** and hands its clients on by the size of their queue, not by their number. So a new deal opens few links.
  With 5 nodes and 2 shares, the next step's first event came 3 to 4 s after the last one's end. It has not been timed at the full size.
- **No reserve.** A spare machine's JVM would be cold, and the load is near its limit with all machines. So the shares are dealt anew, by the processor's speed times the part of its wanted time that the host granted.
- **A step that is given up** waits up to 6 s for the answers to its last puts, so that its counts are whole. Its records can't be checked, since they don't say which puts were never made.
- **A few unsaved puts end no series.** With no second try, one starved machine would otherwise cost every higher rate.

**Found on the way.** With 18 shares on four cores, all missed a start that was 3 s away, and their processes ended. Each compared its clock with five nodes' only after it was told the start, which one slow node can drag out.
They now do so before they report, and a share may be late by the readouts' memory time.

**Before the first event,** little was cut: a machine of the load is tested as soon as it has joined. Most of that time is the node's own, which fills its file and then warms up for up to 55 s. The pipeline adds up to a minute, and the forming no longer overlaps the warm-up.
