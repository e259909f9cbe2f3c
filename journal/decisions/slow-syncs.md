# Elections and handovers on slow disks

**Problem.** A tester, a model, gave three real nodes of 0.16.0 syncs of 100 ms. Every put was saved until an owner changed. Then:

- `zone out` left groups without an owner for up to 7 s, and 32 to 224 puts unsaved.
- One stall of all disks for 3.3 s left them so for up to 8 s, and 336 to 544 puts unsaved.

A candidate sends nothing until its term is saved, and nor does a voter. Each save can take two syncs, and no timer knew that.
So an owner took entries again just before its successor stood, and was deposed by a member that could no longer win. And a second election began while the first waited for disks.

## What was tried

`SlowSyncScenarioTest` has 13 groups on three nodes, whose writes take 50 to 400 ms a step. The figures are new terms in all, for three seeds.

| Change | A stall of 3.3 s; 13 is ideal | `zone out`; one for each group that leaves is ideal |
|---|---|---|
| None | 31, 32, 34 | Groups were left after 15 s in all three |
| The timeout stands still, and no pre-vote is sent, while the replica's own term is unsaved. An owner allows its successor two syncs | 23, 24, 26 | Ideal in two, and 7 for 5 in one |
| A replica also allows for the *others'* saves (`VoteSaving`). The successor gets four syncs, counted again once it is asked | 13 at most | Ideal in all |

**The wrong guess** was that a replica's own disk was the whole cause. A trace showed members that had just given a pre-vote standing themselves, since the one that they had backed was silent for a second while it saved.
So a replica that has given a pre-vote or entered a term now keeps out of pre-votes for two syncs of the slowest fit voter. It does so once a term, or a member that can't win would keep the others out.
The time is in whole ticks, so with syncs under 25 ms it is none, and a failover is as it was.

**That was not enough on real nodes.** Groups were then without an owner for 2.0 s, of which 1.7 came after the stall, and 16 puts from its start missed their 5 s. An election and its first commit are three saves in a row.
But that election served nobody: an owner that has a fitter member hands over after 1 s anyway. So one without now steps down when its disk counts as hung, after 5 s, and not after 3.
The price is that callers hear 2 s later of a group whose disks have all hung.

| Three real nodes, syncs of 100 ms, three rounds | Unsaved puts | Longest put |
|---|--:|--:|
| `zone out` | 0 | 1.7 s |
| A stall of 3.3 s | 0 | 3.7 s |

**Not tried:** sending the request for votes before the candidate's own save, which would spare one of the three. A candidate that crashed could then count a vote that was given to a longer log than it has.
