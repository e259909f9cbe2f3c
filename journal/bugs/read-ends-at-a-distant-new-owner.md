# A read times out at a distant new owner that is still fetching

Status: open

**Found by** the simulator, with seed 10015316 on `6b5710cd`: a scan got `NO_MAJORITY` after its 1.5 s, with a copy in reach. It has not been tried on real processes.

**Cause.** The group was handed to a node with a round trip of 113 ms, which lacked most of its payloads. The scan reached it after 1.05 s, and was turned away 285 ms before its deadline.
A group has one fetch under way, for one run. The owner fetched without a break, but the two answers that were sent in that time had nothing for this scan.

**Left to try.** No fix has been tried, and the rule may be wrong: `RefusalRules` allows 250 ms for a fetch, however distant the owner is.

**Test.** None yet.
