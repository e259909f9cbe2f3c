# What a pass, a partial keep and a block's close cost in each language

**The question.** Does any way into the buffer make these much slower than Java does?

`tools/verdict-rates FOLDER` ran three nodes, a gateway and the programs on four cores of a very busy machine, so trust only ratios within a row.
Languages take turns, and each figure is a median of three, with the range. "Gateway" is a bare Unix socket. Every outcome is checked.
Small events have 2 x 100 B and a result of 8 B. Large ones have 40 x 2 KB and 16 KiB. A batch has up to 256, and a keep needs one subdetector.

| | Java | Gateway | C++ | Python |
|---|---|---|---|---|
| One small pass, ms | 3.4 (3.1-4.2) | 4.0 (3.4-4.8) | 3.4 (3.1-3.5) | 3.2 (3.0-3.6) |
| One small keep, ms | 3.6 (3.2-3.6) | 3.7 (3.2-3.8) | 3.0 (2.8-3.1) | 3.6 (3.4-3.9) |
| Small passes in batches, µs each | 27 (21-33) | 55 (25-73) | 34 (27-65) | 73 (35-89) |
| Small keeps in batches, µs each | 26 (26-49) | 47 (34-67) | 40 (34-47) | 80 (39-95) |
| The claims for those passes, µs each | 27 (19-38) | | 37 (30-60) | 106 (67-118) |
| Large passes in batches, µs each | 453 (407-459) | 434 (360-482) | 436 (421-458) | 453 (394-555) |
| Large keeps in batches, µs each | 490 (429-531) | 450 (448-513) | 489 (425-565) | 452 (397-689) |
| Close of 200 small events, ms | 37 (26-45) | 30 (29-37) | 27 (21-28) | 27 (24-39) |
| Close of 20,000, ms | 42 (28-61) | 51 (37-179) | 26 (24-75) | 60 (23-158) |
| Close of 2,000 large ones, ms | 102 (98-107) | 44 (39-50) | 57 (31-59) | 60 (50-65) |

The large rows are from a later series than the small ones. In two other series, single verdicts took 5.5 to 7.9 ms and their closes 43 to 82 ms, in all four alike.
In one of those, small passes in batches took 50, 58, 58 and 80 µs.

**The worst gap is Python's with small batches,** at 1.6 to 3 times Java's verdict, and 2 to 4 times its claim. [It is now smaller](#on-an-idle-machine). That is still 5,000 events a second in one process, or
1% of a handler of 20 ms. Java's slower close of large events was not traced.

**A wrong guess.** At first nothing was archived, and the seventh large run got `FULL`. That looked like partial keeps that free nothing. They do free: with small results the fill fell from 9.5% to 0.4%.
But [results are held in the heap](../decisions/filter-results.md), and each 1,000 of 16 KiB took 7% of a node, of 900M and of 2G alike. So large results, rather than the disk, can bound what waits for an archiver or at a held stage.

## On an idle machine

The busy cores had blurred where Python's time goes. Timed alone, its own work was 5 µs for a verdict and 34 µs for a claim, of which 29 went on reading the reply's 25 items one by one.

| Change | Alone, µs an event | Kept |
|---|---|---|
| One regular expression reads the first 18 items of a usual claim | 28.6 to 9.3 | Yes. With 40 fragments it is only 147 to 137 |
| A row of `OK` is skipped at once, as one of `SAVED` was | 1.2 to 0.1 | Yes |
| A result of `bytes` isn't copied | 1.3 to 0.8 | Yes |
| An encoder just for verdicts, with a cache of their shared words | 2.8 to 1.8 | No: 20 lines for 1 µs |

The small batches then ran alternately at `722e37ef` and `5487b997`, three times each, on 32 idle cores. **Only three of the six runs gave figures,** because their limit of 100 s was too short.
It cut all three runs of the new code, one just after its last line, and one of the old, whose other two took 98 and 99 s. Each figure is a run's median, in µs an event.

| | Python before | Python after | Java | C++ | Gateway |
|---|---|---|---|---|---|
| Pass | 21, 22 | 20 | 10 to 13 | 14 to 18 | 13 to 15 |
| Keep | 25, 24 | 21 | 12 to 14 | 17 | 15 to 16 |
| Claim before a pass | 46, 45 | 32 | 10 to 13 | 16 to 20 | |
| Claim before a keep | 53, 49 | 36 | 11 to 13 | 18 to 19 | |

So the gap is narrowed, not closed: a verdict takes 1.5 to 1.7 times Java's, and a claim 2.7 to 2.8 times, where that was 3.5 to 4.5. The next step would be a reader in C, which the library would have to depend on.
