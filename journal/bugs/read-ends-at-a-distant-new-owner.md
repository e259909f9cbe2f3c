# A read timed out at a distant new owner that was still fetching

Status: fixed

**Found by** the simulator, with seed 10015316 on `6b5710cd`: a scan got `NO_MAJORITY` after its 1.5 s, with a copy in reach. It has not been tried on real processes.

**Cause.** The group was handed to a node with a round trip of 113 ms, which lacked most of its payloads. The scan reached it after 1.05 s, and was turned away 285 ms before its deadline.
A group had one fetch under way, for one run, so reads of many runs waited in line for a round trip each.

**Fix.** While reads wait, an owner sends a request for each of their runs at once, within the bytes of one more fetch.

The checker charges a read with the longest wait among its client's reads, so it may name the wrong one. It stays so, as the other read's wait is then as much a fault.

**Test.** `ReadsOfManyRunsScenarioTest.soAreAsManyReadsOfARunEach`. Before, 10 of its 24 reads got `NO_MAJORITY`.
