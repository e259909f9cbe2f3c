# A slow node

## The problem

On 153 machines about six owners couldn't take their share of a burst, and leaving out the 27 slowest only brought up the next six. Among hundreds
of machines some are always near their limit. To try ideas without a large cluster, we first built a model,
`tools/tunnel-bench`, and set its two costs so that the bare pipeline used as much CPU as on the real ones. It failed in the same way.

## Options

| Option | Verdict |
|---|---|
| Give a slow node fewer seats | A run's deck is fixed, and slowness comes and goes with the host's other tenants |
| The controller moves replicas | Copies gigabytes to a cluster that is short already, and needs the controller |
| The owner hands groups to its followers | Moves no data. An owner carries each byte four times, and a follower once. **Chosen** |

The signal is the time to commit a put, which needs only the quicker follower. CPU load would miss a slow network. Single runs of `halden-10`:

| Slow nodes | Rule | Put p99 / max, ms | Verdict |
|---|---|---|---|
| One, 3 times | none | 678 / 2,971 | not lossless |
| | 2 times a follower's, and 20 ms | 268 / 1,252 | `ok` |
| Four, 1.3 to 2.6 times | none | 982 / 2,879 | not lossless |
| | 2 times, and 20 ms | 338 / 2,108 | not lossless |
| | 1.4 times, and 15 ms | 230 / 766 | `ok` |

We took 1.5 and 20, as a node should start lending before the first burst. [The results of 0.4.0](../measurements/scale-results-0.4.md#slow-and-returning-nodes) have the final code against 0.3.0.

## When every node is at its limit

There is then nobody to lend to, but queues differ by chance, and loans are made all the same. In one such run a node lent six groups in 2.5 s, and a borrower
passed three on. So we tried ending a loan as soon as the lender is the quicker (`5369a5c`, removed in `651d262`; it also has a switch for no loans).
The variants took turns on one host, whose speed drifted by a fifth. Put p99 / max, in ms:

| `halden-10` | No loans | Loans | Loans that end early |
|---|---|---|---|
| Equal nodes, `--cores 1 --scale 0.85` | 470 / 1,350 | 657 / 1,789 | |
| | 629 / 1,373 | 365 / 990 | 775 / 2,251 |
| | 549 / 1,253 | 852 / 1,872 | 1,492 / 4,059 |
| | 745 / 2,154 | 410 / 994 | 1,009 / 3,279 |
| `--cores 2 --slow 2.6 2 1.6 1.3` | | 891 / 1,866 | 927 / 2,785 |
| | | 405 / 1,320 | 570 / 2,340 |

No run on equal nodes drained its backlog in time. There loans were better in two pairs and worse in two, so if they do harm it is less than the host's noise.
We expected early ends to undo chance loans cheaply, but they were the worst in every row, though their runs on equal nodes also met the host at its slowest.
A handover is not cheap under load: the group takes no entries meanwhile, and each readout sends its next range to the old owner first.
On a starved host an earlier build made 30 to 80 loans a run, and failed as its predecessor did.

## What the first version got wrong

An independent review found these in the simulator:

- A handover gave up after 300 ms, less than the slowest owners need, and was tried again every 400 ms: 42 tries, no transfer, and twice the p99 of not trying.
- A node that had lent everything looked slow until its loans ended. Its figure now fades.
- Lenders all chose the same borrower. It now keeps the first loan and returns the rest, which takes about 40 handovers where 12 would do.

## Two other savings, and one that wasn't

**Whole ranges.** With 400 readouts the beat cut each range into two or three messages. Holding a small batch for the rest of its range took 16 one-core nodes at
2,400 events/s from 77 to 44 packets an event, and from failing to `ok`, in single runs that also differed in the next point. Holding for two thirds of the round trip added
13 ms to a calm cluster's median, so it is a third. An alternating comparison was lost to a starved host.

**No optimising compiler on one core.** It was 55% of a node's JVM, half a minute in. At 3,200 events/s, single runs on a noisy host:

| | Share of the core | Put p99, ms |
|---|---|---|
| As it was | 83% | 220 |
| Without it | 69% | 157 |
| Only for checksums and hashes | 75% | 161 |
| At the lowest priority, in a quicker spell of the host | 69% | 119 |

The last might be best, but it starves the quick compiler too, just when a cold node is overloaded. On two cores there was little in it (p99 90 ms without, 105 with, for 9% less CPU), so it stays on there.
We missed that AES has intrinsics only in that compiler: 43 MB/s without it. The review caught that, and nodes with TLS keep it.

**Spacing rounds** by a quarter of the commit time (`c55aa56`, removed in `7f36a1e`). In a drain two thirds of a node's packets were small entries, their
acknowledgements and TCP's, and we expected to save most. It saved 0 to 3%: consecutive entries go to different groups, and so to different followers.
