# What sets the longest puts

**Question.** No rate of [the large run](the-large-run.md) was lossless. Is that for the 1.8 s in which a robbed node keeps its groups, as was guessed there, or for another rule? One host can't say, as its nodes share their cores and its network costs nothing.

**Answer.** Near capacity, slow nodes that are still fit hold up the most puts, and they went on serving workers meanwhile. Having claims yield at a load of 300 ms in place of 700 cut the waits by about half in one series. [The runs that followed](the-large-run.md#0180) show no gain from it, and may show a slower drain. It [was undone](#the-price-of-yielding-sooner) before any release. Twelve other switches were tried, and none is kept.

## The large run's records, read again

| Guess | What the records show |
|---|---|
| Robbed nodes keep their groups too long | In nine spells a node's puts arrived later than 0.65 s in the mean, or 0.95 s at the density. None ended in a handover. Those nodes saved 15 to 35 MB/s, and all but one were limited by that |
| Groups return too soon | Two of the nine came within 4 s of a return, and one of those had the longest put. Most nodes were starved for 2 to 15 s, and two thirds not again within 15 s |
| Forecasts are the largest needless cost | By arithmetic, 460 a second are 920 packets of a node's 73,000. They were left alone |
| Answers wait in the node for up to 2 s | The trace misleads on a link that has been idle. Its first put sets the least delay, so that put's wait in the socket is shown as the answer's |
| The load's machines | At the density, nine of the ten longest puts came from machines that were losing 1.8 of their four cores or more |

## The method

Sets of machines differ more than builds do, and so do minutes. So the switches changed between the bursts of one long run, by a Plackett-Burman plan of 24 bursts with other columns on each set. Each set had 30 two-core nodes, 400 readouts and TLS.
Nodes summed what each put had waited beyond 0.7 s. A least-squares fit to the logarithm of each burst's sum gives each switch's effect alone. The switches are in `d73d15fd`.

| Series | Sets |
|---|---|
| 1 | Two with `starved-30`'s thieves at the brief's density, and one without at 1.3 times that |
| 2 | One with thieves, and two without at 1.45 times the density |

| Switch | Waits beyond 0.7 s, series 1 | Series 2 |
|---|--:|--:|
| **Claims yield at 300 ms** | | **0.55 times** |
| A robbed node hands over after 0.5 s, not 1.8 | | 0.66 |
| The rate's term may be eight times a put's time, not twice | 0.80 | 0.91 |
| A group is fit again at once, not after 10 s | 0.70 | 1.32 |
| Ranges are ruled one ruling's time ahead, not three | 0.82 | 1.27 |
| The least lead is 0.4 s, not 0.6 | | 1.20 |
| The whole backlog counts, not half | | 1.31 |
| A stand-in that lacks a member may relieve a fit home | 1.22 | |
| Awaited guests don't count | 1.09 | |
| A swamped stand-in leaves a robbed home its range | 1.07 | |
| A slower home keeps the eighth power of the ratio, not the cube | 1.03 | |

One standard error is a factor of 1.2. **The two best of series 1 were chance:** they were about to be kept, and changed sides in series 2.

**Claims.** On the two sets without thieves the factors were 0.33 and 0.46, and with thieves 1.07. No more events were unfinished five seconds after a burst. A third series tried 180 ms too, but its hosts were so quiet that under 4,000 of 20 million puts took a second at 1.4 times the density. It shows nothing, so the gain rests on one series.
Its coordinators' records were lost, as the machines were given back before the fetch was checked.

**Retransmissions** were the other guess there. Its 1.7 billion segments met about 400 timeouts, and no socket was seen to back off twice. That says little of busier hosts.

## A robbed node

It loses 80% of its cores, and then saves 2 to 7 MB/s in place of 55. These are the medians for each of fourteen such nodes, over up to 23 thefts, in seconds from the theft's start:

| Is squeezed | Is starved, and begins to hand over | Its last group has a new owner |
|--:|--:|--:|
| 0.3 to 0.9 | 2.0 to 2.3 | 2.3 to 4.1 |

Until then it holds the ranges that were ruled before it was squeezed, which are a second's worth or more. So in every period some hundreds to thousands of puts took over 2 s, and **`starved-30` can't be `ok` while a group moves only for a trouble of seconds.**
Handing over after 0.5 s halved the waits on that set, and still left puts of over 2 s in eleven of twelve periods. So it would break that rule and not reach the target. To take a ruled range back before its first put would, and is a change of the rulings' safety rules.

**A rest is harmful.** If a starved node stayed unfit for 12 s more, seven of 30 nodes were away for good. Four runs of 60 s left 121,000, 231,000, 71,000 and 0 puts unsaved, against 533 and 0 without. Every second run of those also handed over after 0.8 s.

## Hosts

Nearly the same build at 1.4 times the density left 64,000 puts unsaved on one set, with a kill and a freeze, and on another had 188 puts of over a second in 380 s, without. So a lossless rate from these machines says as much of the hour as of the build.

## The price of yielding sooner

On three pinned servers with TLS, `089c3331` and the same with 700 ms took turns at 17,000 events/s for 20 s, on a quiet host.

| Claims yield at | `ok` | Events left at the end | Puts unsaved |
|---|---|--:|--:|
| 700 ms | No; yes; yes | 73,068; 728; 843 | 75,187; 0; 0 |
| 300 ms | Yes; no; yes | 19,741; 77,031; 32,194 | 0; 1,820,526; 0 |

So under a steady load near the limit, **300 ms leaves workers far behind and gains puts nothing.** It probably explains [the lower rate with TLS](speed-of-0.18.md). It gained only in bursts on separate machines, in one series, and not at the full size. So claims yield at 700 ms again, as in 0.17.0.
