# How long a relieved node rests

**Question.** 0.12.0 failed `starved-30` on [machines where 0.11.0's rules passed](near-the-limit.md). Is its shorter rest the cause, and what do the longest puts wait for?
One host can't say, since its nodes share their cores. The smallest cluster that can is the workload's: 30 two-core nodes, and 22 four-core machines of load. The builds take turns.
