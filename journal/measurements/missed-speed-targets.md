# The speed targets that were missed

[The measurements](measurements-before-0.5.md) have the figures. Most comparisons here are single runs, and only those made on one
machine are set side by side.

## The profile

async-profiler over 10 s of `steady` at 5,000 events/s, on a quiet machine, with entries sent without a copy. Shares of the nodes' CPU,
which was 0.52 ms an event where the bare pipeline takes 0.25:

| Part | Share | The bare pipeline has it |
|---|---|---|
| Socket writes, which on loopback include delivery | 28% | yes |
| Socket reads and the selector | 14% | yes |
| The disk's thread | 11% | yes |
| Copies into the log, and CRCs | 9% | yes |
| The compilers and the collector | 10% | hardly |
| Checking each fragment's hash, and admitting it | 6% | no |
| Encoding and decoding | 6% | no |
| Gathering events for workers | 4% | no |
| The index | 4% | no |
| The rest: Raft, claims, timers | 8% | no |

Nothing stands out any more. The shared parts alone come to 0.32 ms, as evbuf sends more messages: a beat is shorter than a range,
and each event is also claimed and deleted.

## The compiler

It inlined whole turns of the event loop, and compiled them again when a new run took an untaken branch. At 6,500 events/s:

| Flags | Compiler's CPU on three nodes, s | Server CPU, ms per event | Outcome |
|---|---|---|---|
| The JVM's defaults | 44 | 0.66 | 11,500 events behind |
| C1 alone | 0 | 0.72 | puts refused |
| Less inlining (size 60, depth 6) | 12 | 0.54 | 7,300 behind |
| Far less (35, 4) | 9 | 0.56 | 8,500 behind |
| Less inlining, trap limits of 0 | 13 | 0.50 | kept up |

At 1,000 events/s, in clusters with 256-byte fragments that ran side by side, size 100 and depth 9 with trap limits of 0 was the cheapest (1.68 ms,
against 1.76 to 1.89 for the other mixes), and is in `JvmFlags`. Side by side on the busy machine it cost 1.94 ms, the JVM's
defaults 2.70 and v0.1.0 2.30. Earlier single runs had suggested that each of these flags alone does harm. Their cost to a node
that has run for hours was not measured.

## CPU at the highest rate

The target is a third of Kafka's, about 0.33 ms an event, and evbuf takes 0.5. Sending entries without a copy removed 5%, and
[the second thread](../decisions/pacing.md#a-second-thread-for-followers-sockets) that raised the rate gave about as much back. Huge pages, buffers that
Netty doesn't zero and earlier compilation showed no gain, though the host was too short of CPU to show a small one.

What would close the gap, by the profile: a message for each whole range, which at 7,000 events/s means a beat of 12 ms or more even when
answers are quick; reading followers' sockets straight into the log; a generated codec; and a run long enough for the compiler not to
count. All four together would just about do it. None was built.

## The last tenth of the rate

Near the disk's limit, a hiccup of half a second pushes unclaimed events out of the 256 MB ring. Claims go oldest first, so from then
on every event is read from disk, which adds a third to its work. At 7,700 events/s every put was saved, and the workers never caught up.
A larger ring would ride out longer hiccups, but a node that holds ten minutes has no memory to spare. Serving events that are still in
memory first, while the disk is the limit, would keep the backlog from growing, at the price of order. Neither was built.

## The lossless rate on `main`

4,250 events/s means bursts of 8,500, and the readouts' memory allows only a fifth of that to wait. Its first burst is 12 GB of fresh
file with no worker yet, which is where [some virtual disks slow down](../decisions/reading-a-backlog.md#the-whole-file-was-written-in-turn): in the run that we
traced, syncs took 250 to 570 ms and the six nodes together wrote 500 MB/s. The bare pipeline goes round small files, and never meets that.
[Waiting in order](../decisions/admission.md) and reading a backlog once took the rate from 2,500 to 3,500. The rest needs a faster disk or fewer bytes.

Cold nodes fail sooner: without a warm-up, 3,000 events/s saved every put but up to 2.9 s late. That run was not profiled. The compiler is the
suspect, and a node that exercised its own hot paths at start would be the cure.

## The wait at 1,000 events/s

v0.1.0 had a p99 of 6.3 ms, and this version has 10 on the same machine. We paid that for the CPU target, which v0.1.0 missed by half: each step of
[pacing](../decisions/pacing.md) holds puts a little longer. It is under half of Valkey's in two rounds of three. Collector pauses of 4 ms, about one a second on
each node, are the part of the tail that could go without costing CPU; a node allocates 35 MB/s, in many small objects.
