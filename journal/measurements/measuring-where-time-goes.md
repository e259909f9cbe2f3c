# Measuring a collapse, and where the time goes

**Problem.** On 340 nodes, 0.16.0 left 60% of its puts unsaved, and the line of progress showed a fifth of that: it counted refusals, and most ended in doubt.
The bytes that lay unread in sockets, and the threads' time, came from a script on six of the machines. Nothing said which machines were last in a phase.
And a failed run's drain and check held 500 machines for four more minutes.

**Choice.** Every figure comes from the clients or from Linux's `/proc`, and none from a new counter in the node. So the same benchmark measures an old version and a new one.

## Events saved whole

An event is whole if every fragment that was put is saved. The report counts that exactly, from the records.

While a run goes on, no share knows it, since an event's fragments come from many. Sums of counts can't give it. Sending each share's unsaved events would take megabytes a second in a collapse.
So each share sends one bit for each *sampled* event, about 4 KB at the full size, and the coordinator counts the bits that all have set.
A share that is late or lost holds the count back, and never raises it. One share samples every event, up to two million.

## Waste

| Field | Source | What it misses or adds |
|---|---|---|
| `unread_mb_max` | The receive queues of the sockets that a node's process has open, once a second | Peaks between two samples. A paused node counts |
| `unread_seconds_max` | That, over what the node wrote to its data file in a mean second | |
| `received_over_saved` | What the client library's threads wrote, over the payload of the saved puts | Headers, TLS and workers' calls. With 2 KB fragments and nothing resent it was 1.02 |

Reading the table of sockets costs 3 µs for each of the machine's, and finding a node's among them 4 µs for each file that it has open. The rest of a sample takes 1 ms.
With 2,000 sockets that comes to 1.5% of a core. On a host that other clusters shared, an agent took 13%.

The process's own count of written bytes looked simpler. But a process inherits the counts of a child that it has reaped, and the benchmark kills nodes.

## Capacity, for `--curve`

The loop is closed over finished events, and not over saved puts: a node that puts readouts first would else show a capacity that its workers can't follow.
A fixed number under way would idle a quick cluster or overload a slow one. So as many are under way as were finished in the last second, and one bunch more.

One run each of `curve-9` with 0.16.0's flow control, on four shared virtual cores, two of them the nodes':

| The nodes' compilers | Closed loops in turn, events/s | At 0.85 C | At 2 C |
|---|---|---|---|
| Both | 0, 45, 112, 109 | Lossless | Lossless, with quicker puts than at 0.85 |
| The quick one | 406, 601, 686, 758, 784, and 791 at the end | Lossless | 8% of C saved whole, 990,000 puts in doubt, 6.5 bytes received for each saved |

The first row is a wrong capacity. Two equal loops were taken for warm nodes, though they kept getting quicker for minutes, presumably as nine optimising compilers shared two busy cores.
Hence such nodes get only the quick compiler, and a last loop shows any drift. In the second row's overload the load's two cores were short too, and made 1% of the puts 0.7 s late.

## Phases

| Phase | From | A machine has finished |
|---|---|---|
| Forming and warm-up | The start of the first node's process | A node is warm, and its groups have all their copies |
| Connecting | The first share's beginning to | A share's readouts have reached their owners |
| All puts, and each burst | The first put's due time | A share has the answer to each put that was due in it, saved or not |
| Backlog's drain | The workers' start | A node's oldest ready event is under 2 s old, for the first time. Nodes without a backlog have no part |
| Repair | A node's death | A node that took over copies has them all. A group that got no new member stands for one |
| Last events | The workload's end | A node holds no event as an owner |

Nodes are seen by surveys, five a second in a small cluster and one in a large one. A second fault during a repair lengthens it, as it does `repair_s`.

"With no core idle" is the phase's length times the nodes' busy share of their unstolen time. It is the least that this version's work could take on these machines, and not the hardware's limit, which a bare pipeline gives.

## A machine's time

The figures are means over the machines, from samples a second apart. Threads are told apart by name. Stack dumps under load confirmed that a node's first loop is the deciding one.

- The kernel charges a soft interrupt both to the machine's softirq time and to the process that it interrupted. So "other processes" is too low by up to that, and the columns may add up to a little over 100.
- "Disk" is processor time. "Disk busy" is the time in which a disk had a request under way, which for a node is nearly all syncs. The node's own histogram of syncs has whole milliseconds, and most take less.
- The wait for a core was first added up over all threads. A JVM's compiler threads come and go, and the sum then came out little above the deciding thread's own. Now only evbuf's threads count.
- "Speed" is from compressing 16 KB with zlib at each sample, in processor time. Code in Java would have measured how far its own compiling had come.

"Why" is the first of these that holds: a fault hit it; its speed times its unstolen share is under 0.8 of the median; it had over 1.25 times the median's bytes; it idled under 20%; else it waited for others.
That is a rule of thumb, so the facts are printed beside it.

## What puts waited for

Every seventh put's wait is split by the client's trace. Only a put of 200 ms or more has one, so a healthy run shows nearly all as "quick".
An owner tells its stages only with a commit. A send that was refused or never answered is therefore "untold": in a collapse that is mostly time in sockets, but nothing proves it.

## Ending a run that has failed

The coordinator used to stop everything, with no figures, when one machine of the load fell silent for 20 s or couldn't keep up. That is likeliest in the very runs that are worth studying.
Now a share at its limit hands in what it has, and the run goes on while nine tenths are left. Its records get no verdict, since a put that is not on them would pass for saved.
Before the load begins, a failure still ends the run, as little is lost by starting again.

`--drain-s` applies whether or not a put was lost. Cutting only failed runs was considered, but a backlog that can't drain has failed too, and the coordinator learns that only from the records.
