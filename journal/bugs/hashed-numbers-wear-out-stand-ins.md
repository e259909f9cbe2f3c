# A run with many hashed or scattered event numbers loses its stand-ins

Status: open

Harm: stall

Meanwhile: Number events in a few rising series, and give a sparse run its `--event-spacing`.

**Found by** the tester of placement, a model, as the third case of [far numbers](far-numbers-end-stand-ins.md).

**How it shows.** A slot gets over 64 scattered numbers at once, or over ten a second. If its home stops later, its new events are refused. Slower runs come to the same by degrees, once a group has judged 8,192 such events.
Over 64 series that begin together count as scattered too. Fewer look like one quick series at first, so some of them have their first rounds given out early: with 16, a few ranges were refused up to 20 s after a kill.

**Cause.** No pace foretells such a number, so each would take a ruling of its own, which is kept until its run closes. To bound the work, a flood shares one wide ruling. To bound the memory, a judge with many lets each reach back to the one before.
Both give the numbers in between to the home for good.

**The attempt.** A ruling for each event mended slow runs, and [collapsed the cluster](a-ruling-for-each-scattered-event.md) under fast ones.

**Left to try.** Rulings on lists of ranges, stored as compactly as finished events' numbers and charged to the run. They can't be forgotten after the retry window: a late repeat beside a stopped home would then begin its event again at the stand-in.
So judges would need memory for each event, and a hashed run would end in `FULL` two or three times as soon.

**Of the same cause.** A slot that has 16 spans begins no new stay at its stand-in while a judge has 32,768 in all. Only tens of thousands of changes of holder within open runs lead there.

**Test.** `StoppedPartnerScenarioTest.aStandInTakesOverAfterAFloodOfHashedNumbers`.
