# 16. Event numbers in no order fill the index

Status: limit

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** With hashes for event numbers, a long run ends in `FULL` until it is closed.

**Cause.** Each finished number takes 10 to 14 bytes. Such a run has no old stretch of numbers that could be merged into a span.

**Why no fix exists.** A finished event must never begin again, and a new one must be let in. To tell n random numbers of 64 bits from all others takes
at least 64 − log2(n) bits for each, which is over 4 bytes for a billion. With less, either some finished number passes for new, or some new one is refused.
A filter that refuses one new event in a million still takes 20 bits for each.

**`TOO_LATE` does not change that.** It lets a group refuse a number truthfully without knowing whether it finished, but the event is then lost. A group with m bits must refuse all n finished numbers,
and so on average at least a share of 2^(−m/n) of all others. With 256 KiB that is 1% of new events after 316,000, half after 2 million, and nearly all after 20 million.
Ordered numbers escape this only since new ones don't fall among the old. `FULL` loses nothing, is announced by the busy signal, and ends with the run's close, so it stays.

The same holds for a disk, so moving the numbers there would only put the limit off, and cost a read for each new event.

**Test.** `SpanMergerTest.numbersInNoOrderTakeUpTo14BytesEach`.
