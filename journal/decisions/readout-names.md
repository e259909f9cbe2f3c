# Readouts are named in each message, and added up by whoever asks

**Problem.** Ten readouts share a subdetector. A dead one of 400 showed only as "subdetector 17", and one that was 0.8 s late not at all, since events count as late after a second.
Now that a full buffer gives nothing up, a dead readout stops the trigger, so the operator must learn at once which it is.

| Question | Chosen | Not chosen (by estimate; none was built) |
|---|---|---|
| Where the name travels | In each message: a name and a count of rows for each readout. The client sorts a batch by readout, so a gateway sends no more messages than before | Once a link: a gateway's link carries many readouts. A batch for each readout: ten times a gateway's messages |
| Who counts | The owner, which alone knows when an event began | Clients that report to the controller: a failover would forget the dead, and a cut would look like a death |
| How it is gathered | The status asks every node, at most 40,000 rows a second | In the nodes' reports: 200,000 rows a second through the controller |
| Metrics | From `evbuf web`: 2,800 series | From the nodes: 1.4 million |
| A stock Redis client's default | Its address | With its port: each reconnection would leave a dead readout |
| An odd name | Spelt out and cut | Refused: `SETNAME` has always taken anything |
| A worker's name | In the claim's entry, so it outlasts a failover | In checkpoints too: each held event would have to reserve 300 bytes more. On the owner alone: a hung worker never tells the next one |

## Cost

One loop around `ReadoutTable` with 400 names, on four cores of a busy machine. It leaves out the look-up of one event for each readout of a message. No benchmark of a whole cluster was run for this.

| What | Cost |
|---|--:|
| A message of 1, 6 and 64 fragments | 115, 130 and 437 ns |
| A node's answer for 400 readouts | 53 kB, 2 to 5 ms |
| Decoding and adding up 500 of those, every 5 s | 160 to 350 ms, in a heap of 128 MB |

So 5 ns do go by the fragment, for two passes over rows that are in the cache. The look-ups and allocations go by the message.

## What real processes showed

Three nodes of 128M, a gateway, and nine Python writers on three subdetectors, at 300 events a second. One was 0.8 s late, and was named with 797 to 810 ms. Another was killed, or skipped 2,000 fragments.
Each advised command was run as printed. The buffer drained each time, and no live readout had a fragment refused for good. After the skip, exactly 2,000 events were incomplete.

| Wrong guess | What happened | Now |
|---|---|---|
| A stopped buffer completes nothing for 3 s | The busy signal flickers near its threshold, and the advice came 15 s late | A silent readout is proof enough |
| A readout is silent if others have sent since | Six that had finished were blamed, while two still resent | It must also be three turns behind in event numbers |
| An event that lacks nothing unoffered waits for room | After the leave-out, it "waits for 0 B" | That is no finding |
| An event that waits for room means that a readout has skipped | One of 20 MB exceeded the reserve, and the status gave no way out | It advises marking the highest half-built event. That cost 1 of 40, and the rest drained |

**Left.** Only groups with a replica at 85% say what they lack. Twice the advised span missed a few events, which a later command must take.
With a trigger that ignores the signal, the left-out events took 30 to 45 s to go, against 4 s. After a restart of all nodes, nobody knows the dead readout's name.
The advice for a controller that is down, and for a readout that is refused in another run, was checked only on modelled reports.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Any text will do. Control characters are spelt out, and a name is cut to 100 characters. Readouts that share a name count as one.
A worker's name shows in the status, `evbuf run oldest` and `evbuf take-back`. An owner that has restarted since the claim may know only its number.

| | Meaning |
|---|---|
| Rates | Of the fragments saved in the last 4 s. |
| Last event | The highest that it has sent. |
| Lag | How long after an event's first fragment its own arrives. |
| Refused | Fragments that an owner refused, counting each resend. Puts that reached no owner are only in `evbuf run summary`. |
| `silent` | Others that are ahead of it have gone on sending for over a second, and three of its usual turns. |
| `late` | Its lag is 0.5 s above the median. |
| `refused` | It had refusals in the last 4 s. |
| `replaced` | It fell silent, and a new name has since put for its subdetector, as after a restart. |

Each node keeps the 4,096 readouts that it heard last, in memory. So totals lack the share of a node that is down or has restarted, and a readout that never put is not listed.
The status asks the nodes once a second, or every 5 s for 400 readouts on 500 nodes.
