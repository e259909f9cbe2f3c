# The independent audit

The benchmark's checker and the simulator were written beside the server, and could share its blind spots. The audit was
written from the requirements, the design and the manual, and sees only what clients see.

## Choices

- **Rules for each event, not a search for a linearization.** Events are independent and tokens order their claims, so
  comparing times is enough. A 30-minute record is checked in seconds.
- **Partitions without root.** A proxy must know who dialled it. Looking each socket up in `/proc` is slow, and reading the
  handshake would tie the audit to the wire format. Instead each node's hosts file gives `localhost` its own address.
- **Faults end on a condition, not a time,** so a starved machine makes the test slower (67 s on a busy 32 cores, 231 s
  on two shared ones), not wrong.

## Findings

No run lost or changed a fragment, gave an event to two workers, accepted a stale token, stalled, or stopped a node. That
covers 9 seeds of about 70 s, 8 harsh ones of 2 to 3 minutes, on 3, 4 and 5 nodes, and the soak below.

| Seen | Cause | Done |
|---|---|---|
| `FINISHED` for an event that never came | An emptied run keeps only its lowest and highest event | Kept, as `RUN_CLOSED` would be false for the others. The advice and the promises now say so, and the rule allows it. |
| `FULL` for a stored fragment just after an outage, on two cores | The client blamed its queue when an owner came too late for the send | Fixed; `PutTest` reproduces it |
| The same answer, found by reading on | An owner without credit refused a whole batch, retries included | Fixed; see `BurstTest` |
| The same answer once more, at the deadline, with a full buffer and a frozen node (`--seeds 7`) | Probably a retry that did wait in the client's queue, which is a stated limit. Not confirmed. | **Open.** The rule still objects, as it can't tell that case from the two above. |
| One repeated delete was stale 2.5 s into a window of 3 s, in the soak | Probably the cap on memory: a repair had just begun, more replicas on a node leave each a smaller share, and restarts prolong the 60 s windows of other runs. Not confirmed. | **Open.** The rule doesn't know the cap. |
| Node 0's resident memory grew by 17% in the soak | Unknown; see below | **Open** |

## The soak

Five nodes of 128M for 30 minutes, on a heavily loaded machine, before the two fixes, and before the audit had `CLOG`,
`DRAIN` and its harsh variants: 328 faults, 154 runs, 931,000 puts saved (5.2 GB with retries, some 35 times what the
buffer holds), 289,000 claims and 149,000 reads. **It failed**, on the last two rows above, and on 436 answers under the
rule that the first row changed (the three that were printed were of that kind).

| Gauge | First half's peak | Last quarter's median |
|---|---|---|
| Disk, every node | 128 MiB | 128 MiB |
| Open files, by node | 86 to 100 | 85 to 86 |
| Resident memory, nodes that were restarted | 227 to 266 MiB | 168 to 183 MiB |
| Resident memory, node 0, never restarted | 248 MiB | 290 MiB, also its peak |

In a second, short soak, node 0's live heap was 27, 30, 36 and 38 MB after one to four minutes. Nearly all of the rise
was in byte arrays whose number stayed the same. Whether that is a buffer growing to its bound or a leak is not known.
