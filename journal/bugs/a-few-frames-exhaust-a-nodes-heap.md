# A few frames from any role stop every node

Status: fixed

**Found by** the guards' tester and the leads' tester, both models, and a model's review of the code.

**How it showed.** There were three ways.

- An observer sent a watch, which it may not, that listed two million streams. All three nodes ran out of heap.
- A readout sent a put of 500,000 empty fragments, each with its own sender, to the same end.
- A put whose times were both 2^31 - 1 ms overflowed a cast, and the node threw in its turn.

**Cause.** A call was decoded whole before its role or limits were checked, and its objects were over ten times its frame. Each handler checked what its author had thought of. Nothing counted the calls that waited, and each different watch was kept and looked at in every turn.

**Fix.** A request's lists and quantities [carry their bounds](../decisions/screening-calls.md), and a screen holds each frame to them and to its role before it is decoded. Calls under way share a budget of 24 MiB. The kinds of watch have a bound, and a waiting put keeps no meter of a readout alive.

The same reading found that absurd counts of refusals overflowed in the status, and named runs that never were, and that a run could be opened with holds on stages that it lacks. Those are mended too.

**What failed.** The new fuzzer first passed on the unmended node, whose heap was all but empty. It now fills half of the heap first, as an index would.

**Cost.** A put is walked twice more, once on the node's loop. The walk skips its table and values. A call that finds the budget full is told to try again.

**Tests.** `RunningNodeFuzzTest`, `RequestBoundsTest`, `ScreenedCallTest` and `FaultyCallsTest`.
