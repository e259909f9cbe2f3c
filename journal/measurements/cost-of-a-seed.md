# What a seed costs

**Problem.** A seed took about 4 core-seconds, and once took 1.5. So 50,000 seeds took two hours on 32 cores. The aim was a third of that, and was missed.

**The JVM is cold for some hundred seeds.** A step takes 35 to 65 µs over the first 20 seeds, and about half that or less after 100. The compilers took 37% of the first 70 s on four cores (JDK 25).
The longest of 300 seeds had seven times the mean number of steps. A sweep in chunks of 500 pays for warming up and for that tail in every chunk.
Warm, a seed took 2.8 core-seconds before the changes below and 2.3 after, but under another load, which explains most of the difference.

**The warm profile is flat.** Recovering disks for the majority rule takes 17%, the codec 15%, and streams 15% across all parts, in over 50 places.
Only reading and writing records exceed 2% as single methods, with 5% and 2%. The collector takes 3%. Shares and times were the same on four threads as on one. 32 threads were not profiled.

| Tried | Result | Kept |
|---|---|---|
| A count once a minute, so that a sweep can run in one JVM and be cut off | See above | Yes |
| The six rows below, together | 228 core-seconds for 60 seeds, not 245, which is within the noise; 736 MB of garbage a seed, not 1,037 | Yes |
| Quorums without streams or lists | They took 2% of the profile | Yes |
| The checks' recoveries reuse their buffers | 1.6% | Yes |
| A record's fixed bytes are summed once, and a run remembers the size of its config | Sizes took 3.3% | Yes |
| Loops for the sums over runs, and in four places of the simulator | 2% | Yes |
| Settings without partial streams skip their check | Up to 1% | Yes |
| A hasher makes its buffer when first used | 2% of the garbage | Yes |
| No optimising compiler | 44 to 62 µs a step, for good | No |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) | A fifth less over the first 45 seeds, and level afterwards | No |
| JDK 25 with compact headers | With the changes above, 2% less than JDK 17 without them | No |
| A young generation of 16 MB, to stay in the cache | No gain over 15 cold seeds, and 20 s of pauses | No |

All are single runs on a busy machine, where one build's time varied by half. The six small changes were not timed one by one. 233 seeds were compared before and after them, and kept their digests, steps and rare paths.

**A wrong guess.** Methods that only box a number stood out, which looked like threads sharing a cache line. They stand out on one thread too, so the profiler probably charges them with their callers' time.

**Not tried.** A [generated codec](../decisions/cheap-messages.md) could save a tenth at most. Recovering only the new end of a log would miss damage to its start.
