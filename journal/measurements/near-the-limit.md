# Thirty machines near their limit

**Question.** Near their limit, 0.11.0's nodes [refuse puts](thirty-starved-machines.md) where 0.9.1's only waited, and [340 of them collapsed](full-size.md).
Which of three changes helps: fewer questions from readouts, a rest in proportion to a node's trouble, or tighter credit?
One host can't say, since most of a small machine's time goes to its network, and only real hosts steal time in brief spells.

Two clusters of 30 two-core nodes and 15 four-core machines of load each run `halden-30` at `--scale 1.75`, with the builds in opposite orders.

## At 1.75 times the load

Each cell has a run's refused puts, and in brackets its put p99 in ms. No run had a violation, and only the one in bold was `ok`.

| Build | First cluster | Second cluster |
|---|---|---|
| None of them, `8874d6d2` | 0 (1,083); 0 (1,079); 988 (2,116) | 0 (1,067); 5,909 (2,071); 643 (1,772) |
| [Fewer questions](costs-of-size.md), and that entry's other savings | 1,487 (1,853) | 0 (828) |
| Those and the [proportional rest](full-size.md) | 2,055 (1,562) | 0 (788) |
| [Tight credit](../decisions/standing-credit.md), `9a059ae3` | 25,894 (1,695); 1,789,539 (4,993) | 1,951 (1,531); 3,270 (1,446) |
| That and fewer questions | 35,487 (2,951); 1,763 (2,004) | **0 (629)**; 63 (1,361) |
| Milder credit, `77a17380`, and fewer questions | 0 (1,211); 366,083 (5,001) | 0 (891); 6,221 (1,735) |

One build's runs differ as much as the builds do. But both collapses had tighter credit, so it was left out.
The rest was kept: it lowered the p99 in both pairs here, and in [three earlier ones](full-size.md). That is weak evidence.

## Beside starved nodes

The same machines then ran the plain load. Each cell has the runs' longest puts in ms. One of 5 s ended unsaved or in doubt.

| Build | `starved-only-30` | `starved-30` |
|---|---|---|
| None of them | 2,726; 2,711 | 1,942; 1,561 |
| Fewer questions | 2,875; 2,104 | **5,027; 5,029** |
| Those, the rest and the farm's features, `1fc51f04` | 2,487; 2,121; 1,915 | 1,901; **5,037**; 1,507 |
| The same with all questions, as released, `d6fb079f` | 4,354; 2,200; 4,648 | 2,326; 2,750; 3,783 |

Fewer questions left puts unsaved in three runs of `starved-30` in five, and the others in none of five. A readout that doesn't ask learns late of a stopped group, so that change was taken back.

No build came near the 1.4 s that [0.11.0 had on other machines](thirty-starved-machines.md), not even the first row, which has its rules. These hosts stole more, and the load had 15 machines in place of 22.
**The release may still be worse than the first row,** with none of three runs `ok` against two of two. It makes about half as many handovers again, probably for its shorter rest. The runs are too few to tell.

In the release's six runs, 43% of the puts over 1 s were in a group with two bad members, 29% waited for the owner, 20% for a change of owner, and 8% for a ruling.

## On 200 nodes

**A second question.** Is the plain load lossless on 200 nodes? Sixty hold it, and more than 500 machines, which the full size takes, could not be had.

Nearly: [one run](full-size.md#on-200-nodes-with-0120) of `d6fb079f` saved every put, and its longest took 2,021 ms.
Of those over 1 s, 10,809 were charged to the owner, 8,415 to the load's machine, 226 to a change of owner, and 6 to two bad members.
The longest counts as the owner's, though it spent 1.9 s on its way there from a machine that had lost 2.8 cores. The median node's machine took 0.74 cores over the run.
