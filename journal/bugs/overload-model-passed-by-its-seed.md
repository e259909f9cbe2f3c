# The overload model's test passed by its seed

Status: fixed

**Found by** the test itself, which failed after changes that have nothing to do with overload.

**How it showed.** At twice the capacity, seed 1 had to save over 1,700 whole events a second, and finish over 1,600. It gave 1,365, 1,676, 1,991 and 1,391 on four commits in a row.

**Cause.** The model is chaotic, as the real nodes are in an overload. Whole events a second, on seeds 1 to 9:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Mean | Within all limits |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 1,876 | 1,773 | 1,484 | 1,819 | 1,984 | 1,300 | 1,946 | 1,820 | 1,830 | 1,759 | 6 |
| With the first fixes of 0.7.0 | 1,391 | 1,525 | 1,475 | 1,553 | 1,907 | 1,746 | 1,622 | 1,870 | 1,807 | 1,655 | 4 |

The means differ by about one standard error, so nine seeds neither show a loss nor rule out one of a tenth. Any change to the order of messages deals the seeds anew.

**Wrong guess.** That counting bare entries by their real size had narrowed the followers' window. That commit alone gives 1,991, 1,641 and 1,640 on the first three seeds.

**Fix.** Saturated nodes lent each other groups, and new puts crowded out those under way. [Both have ended](../decisions/overload-levels-off.md), and six seeds finish 2,310 to 2,418 events a second.

**Test.** `OverloadModelTest.everySeedFinishesWholeEventsAtNearlyTheCapacity` demands 2,132 of each seed, under a higher load than before.
