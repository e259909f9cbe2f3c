# A read times out at a distant new owner that is still fetching

Status: open

Harm: stall

**Found by** the simulator, with seed 10015316 on `6b5710cd`: a scan got `NO_MAJORITY` after its 1.5 s, with a copy in reach. It has not been tried on real processes.

**Cause.** The group was handed to a node with a round trip of 113 ms, which lacked most of its payloads. The scan reached it after 1.05 s, and was turned away 285 ms before its deadline.
Two faults meet here:

- A group has one fetch under way, for one run, so an owner fetches one run in each round trip. Reads of many runs wait in line, though the owner fetches without a break.
- The checker also blamed the scan for another read's wait: `AwaitedFetches.longestWaitMs` takes the longest among all reads of the client that were turned away since the scan was sent.

**Left to try.** Neither is fixed. Let a fetch span runs, which changes the node protocol, or have one under way for each run. Have the checker judge a read by its own wait.

**Tests.** `ReadsOfManyRunsScenarioTest.soAreAsManyReadsOfARunEach` is expected to fail: of 24 reads, each of another run, 10 get `NO_MAJORITY` after 1.5 s at a new owner with a lag of 50 ms.
Its control, with 24 reads of one run, passes. No test shows the checker's fault.
