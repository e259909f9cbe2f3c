# What a writer does in an outage, and among threads

Tried as users would, 0.5.0's writers broke in five ways. The promises that came of it are in
[the manual](../../clients/README.md#the-writer). One set of scenarios holds Java, C++ and Python to them.

## A stopped group

With a quarter of the groups stopped, three quarters of all events timed out. There were two causes. The buffer filled with
fragments that could not be sent. And the gateway answers in order, so one such fragment held up its batch, and all behind it, for 4 s.

| Option | |
|---|---|
| Refuse every put to a stopped group at once | The first 3 s still stall all groups, and a program that retries without a pause would spin |
| Keep the fragments in the gateway, and answer out of order | The writer needs its own copies anyway, to outlast the gateway |
| Hand a fragment back when its group has no owner | Chosen, as `EV.OFFER`. `EV.MPUT` waits as before |

The Java client alone decides what is ownerless or stopped. A library only keeps a list for each group that the gateway names, and
sends one fragment of it as a probe. Sending all of them again would cost 64 MB a round. A hand-back is no refusal, so the summary
would have been wrong either way had the gateway counted them: the writer sends the counts of what it really gave up.

The libraries give up the newest, which are seldom in doubt. Java gives up the oldest, whose deadlines are nearest.

One Python writer put about 1,100 fragments a second to six nodes, of which two were then stopped (one run each):

| The two nodes | Longest time to `SAVED` for the other groups | Longest `put` |
|---|---|---|
| Killed | 0.27 s | 0.02 s |
| Frozen | 1.36 s | 0.00 s |

**A wrong guess.** The scenario failed now and then, because the outage was first seen 3.0 s late. The guess was that an idle owner steps
down slowly. It steps down within a second, but never answers the puts in its log, and it had no follower left to say so. What ended the
wait was the comparison at 60% of the deadline. Now an owner that is 0.5 s late is asked whether it still is one.

## Losses and threads

A `put` that never raised would hide a closed run from a readout that never flushes. A failure that stuck for good would break programs
that catch one and go on. So each thread hears of each loss once. `put` takes its fragment before it raises: a program that then
sends it again does no harm, and one that doesn't loses nothing.

## Signals and exits

A handler that closes the writer waits for the sending thread, so that thread must need no lock which the interrupted call holds. In C++
that includes the allocator's, so callers free the entries that they made. 0.5.0's C++ writer hung in 2 of 100 such closes, and this one in
none of 100. Its `exit` saved 0 of 100 fragments, and now all. At `exit` a writer is flushed and not closed, since a thread that was still
putting would end the program with an exception.

## Rates

The first version measured no better than 0.5.0, and Python by its median 14% worse. Then C++ stopped taking two fresh megabytes for each
batch, and Python stopped parsing each `SAVED`. The versions took turns, with the examples and `CallTimes` as in
[single parts](../measurements/single-parts.md). Three nodes on tmpfs, the gateway and the program shared four cores of an AMD EPYC whose load was 23 to 58.
In thousands of fragments a second:

| Program | Series | 0.5.0 | New |
|---|---|---|---|
| C++ | first | 166, 213, 161 | 176, 203, 122 |
| | last | 122, 198, 176 | 149, 244, 220 |
| Python | first | 91, 105, 103 | 103, 84, 88 |
| | last | 77, 82, 113 | 77, 113, 98 |
| Java, the median of three streams | first | 256, 331, 280 | 267, 299, 271 |
| | last | 210, 285, 274 | 257, 313, 272 |

Only C++'s gain is larger than the noise: its process took 1.0 to 1.3 s of CPU in place of 1.9 to 2.5. Against a stand-in that answers at
once, Python put 200,000 fragments in 1.52 to 1.82 s, in place of 1.68 to 1.93 (five runs each).
