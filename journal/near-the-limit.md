# Thirty machines near their limit

**Question.** Near their limit, 0.11.0's nodes [refuse puts](thirty-starved-machines.md) where 0.9.1's only waited, and [340 of them collapsed](full-size.md).
Which of three changes helps: fewer questions from readouts, a rest in proportion to a node's trouble, or tighter credit?
One host can't say, since most of a small machine's time goes to its network, and only real hosts steal time in brief spells.

Two clusters of 30 two-core nodes and 15 four-core machines of load each run `halden-30` at `--scale 1.75`, with the builds in opposite orders.

The same machines then give the release's figures for `starved-30` and `halden-60`.

**A second question.** Is the plain load lossless on 200 nodes? Sixty hold it, and more than 500 machines, which the full size takes, could not be had.
