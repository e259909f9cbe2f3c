# Four tests that failed once, beside slow syncs

**Problem.** Four tests on a real clock failed in one run of the whole suite, and passed in three others. One of them showed syncs of 620 ms. So the first guess was that slow disks had caused all four, and it was wrong for three.

The three excuses below [went in 0.18.0](changed-fault-tests-0.18.md#what-0170-had-loosened), once the tests had one budget for the whole machine.

## No map

`DroppedPutsIT` and `MainJobIT` each had a command end in "no node gave the cluster's map (none answered)". A command was run against three nodes:

| Fault | What `run list` said |
|---|---|
| Syncs of 620 ms | The runs |
| All reads, writes and syncs hang | The runs |
| The nodes are stopped | "127.0.0.1:20002: it was silent for 2015 ms" |
| The command's own thread is held for 5.4 s while it dials | "none answered" |

A client that listens for 2 s names a silent node. So those commands were themselves held up for most of their 5 s. What held them is not known.

The product was at fault only in [blaming the nodes](../bugs/frozen-client-blames-the-nodes.md). The tests' shell now runs a command once more if it says that it was held up before any node had answered. A longer timeout would also have excused a slow node. A freeze later in a command can still fail a test.

## A rolling restart

`RecoveryIT` had about 30 puts unsaved, of 2,000 a second. That is what is under way at one moment, as when the test's own process freezes past the puts' deadline. Two such freezes of 6 s failed the old test in that way, and the new one passed them.
With syncs of 360 to 620 ms throughout, the old test failed in another way: its worker made too little progress in a minute.

Its puts now have no deadline that matters. Each must be saved while the killed node is still down, which the old test didn't ask. A second reader, a model, found that a failover of a minute would then have passed. So each put must again be answered within 5 s, not counting the time that the test's own process was frozen. Other tests with `Load` still have the deadline of 5 s.

## Advice to add nodes

`LiveStagesTest` demands that a held run at its share brings no advice to add nodes. Syncs of 360 to 620 ms reproduced its failure: the nodes were also overloaded, and that advice was the overload's. The test now waits for a summary without an overload, and asserts the same of it.
