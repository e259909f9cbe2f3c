# A block's ledger that was given as closed can be given as open again, just after one of its run's groups returns

Status: open

Harm: wrong answer

Meanwhile: Go by the first answer that says closed. The counts were the same in both.

**Found by** a developer, a model, in a sweep of 2,200 seeds. It has shown once, and only in the simulator.

**How it shows.** The first call was answered by seven groups, which had all closed the block. Three seconds later a second call also asked an eighth, which had just got a new owner and had yet to commit the close. The sum then said that the block was open.

**Cause,** by reading that trace. A ledger leaves out a stopped group that has no part of the block. Once that group answers, its own state counts, though it still has no part. Whether 0.15.0 did the same is not known.

**Not tried.** A group that has no part of a block could be left out whether it answers or not.

**Test.** None runs yet. `tools/simulate --trace 701051` shows it at `50fe1f84`.
