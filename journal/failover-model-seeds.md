# Why the failover model misses its limits on one seed in five

`FailoverScenarioTest` runs seed 1 of `FailoverModel`, at 1,300 events a second. On `0493a935`, seeds 1 to 40 all saved every put, and had no false election, rejection, repeated put or lost lease.
Eight missed a limit of time: seven had a put of over 2 s (at most 2,452 ms), and three an election of over 600 ms (605, 685 and 1,460 ms). Five were traced.

| Seeds | Cause |
|---|---|
| 37, 24 | The follower with the best log was still reading entries that the owner had sent before it froze: for 700 ms in seed 37. Each entry counts as a sign of life, so it refused pre-votes, and its timeout began only then |
| 27 | Each step of the election waited up to 90 ms for a busy node |
| 37, 6 | The longest put was made over 500 ms before the freeze, and was still waiting then |
| 24, 2 | The longest put was made after the freeze, in a group that the frozen node didn't own |

So the model runs so near its capacity that the longest put mostly measures queues, and five nodes then do the work of six. The test is unchanged, and any change to the order of messages may fail it.

**Not tried.** Only heartbeats might count as signs of life, since they never queue behind data. But a follower that has begun to stand would then also have to ignore the old owner's entries, which now call it back.
That would shorten the elections of seeds 37 and 24, and not the puts of seeds 24 and 2.
