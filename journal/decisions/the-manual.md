# Rearranging the manual

**Problem.** Read as a newcomer would, 0.17.0's manual was too dense. The tutorial used stages, blocks, spans and partial streams at once. Recovery was over a third of Operations. The promises were mixed with their rare exceptions, and six rules were links into this journal, to lists "as of 0.12.0".

**Choice.** Order it by who reads what, and when. A first tutorial has one readout and one filter. Recovery, limits, workers and a run's options each have a page, and the code's terms went to `server/terms.md`.

| Words, without links' targets | 0.17.0 | After |
|---|--:|--:|
| README, first tutorial and terms | 2,499 | 1,668 |
| Operations | 2,446 | 1,121 |
| Promises | 3,644 | 1,758 |
| Running a fill | 1,667 | 962 |
| Archiving | 1,877 | 1,181 |
| All users' pages, but for performance, scale, flow control and known issues | 23,388 | 22,862 |
| Entries in Terms | 82 | 25 |

**What failed.** The whole is only 2% shorter. The guess was that repeats made up a fifth of it, but nearly every sentence had a limit or a step that still holds. The new tutorial, an index and the new status took back much of what was saved. Leaving the exceptions out would have made the promises claim too much. It can get much shorter only as the product gets fewer options and special cases.

**The journal's rules.** Those that the manual linked to are now in it: quarantine, a leave-out's wait, timers, merged numbers and the map's limit. Of the status's thresholds it has the main ones, and the code the rest. The other lists are marked as history. A few of their rules were moved too, but they were not all compared with the code.

**Following it** showed two things. After a salvage that leaves fewer zones than replicas, `cluster wait` waits without a word, so Recovery now says to add nodes. And on four cores that other programs used, with syncs of up to 490 ms, the demo was `OK` in only 3 of 11 runs. Four had a put of over 5 s. 0.16.0's was `OK` in 2 of 5, with at most 2.8 s. No answer was wrong. The load differed from run to run, so this doesn't compare the releases.

**0.16.0's manual** was run against a build of 0.18.0: its tutorial and its C++ and Python samples with both releases' libraries, its three Java samples, its archive reader, `redis-cli` with and without TLS, redis-py, and 32 commands. All worked unchanged, the Java samples with the new client.
