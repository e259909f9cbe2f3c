# A run with hashed event numbers gradually loses its stand-ins

Status: open

Harm: stall

Meanwhile: Number events in rising series, at any spacing.

**Found by** the tester of placement, a model, as the third case of [far numbers](far-numbers-end-stand-ins.md).

**How it shows.** Once a group has judged 8,192 events with hashed numbers, a growing share of its slots' new events stays with a stopped home, and is refused. After ten times as many it is most of them.
That figure is reasoned. The simulator shows it on small nodes, where the bound is 160.

**Cause.** No pace foretells a hashed number, so each takes a ruling of its own, and a ruling is kept until its run closes. To bound their memory, a judge with many lets each new one reach back to the one before.
That gives the numbers in between to the home for good.

**The attempt.** Narrow rulings mended short runs, which had lost their stand-ins at once. No policy mends long ones while rulings are kept for good: so many spans that cover far more random numbers must cover nearly all numbers.

**Left to try.** Forgetting the rulings on ranges that are past their retry window, which needs both holders to agree that they are.

**Of the same cause.** A slot that has 16 spans begins no new stay at its stand-in while a judge has 32,768 in all. Only tens of thousands of changes of holder within open runs lead there.

**Test.** `StoppedPartnerScenarioTest.aStandInTakesOverAfterAnyNumberOfHashedNumbers`.
