# A full buffer gave up events while their late readout was at work on distant nodes

Status: fixed

The loans and the last resort that this tells of [were replaced](../decisions/full-buffer.md) in 0.10.0, and what it leaves open went with them.

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, as a limit of that fix.

**How it showed.** On 16 nodes with a group each, a late readout was getting past the events of one group, or waited there for abandoned ones to be given up.
Owners that shared no node with that group marked their events `SPACE`, which it would have completed.

**Cause.** A node told only its neighbours what filters had got, and where a readout was held up. An in-order readout is in few groups at a time, so most of a large cluster heard nothing.

**Fix.** Both go to all nodes, along the links of the busy signal (`NewsRelay`). A node passes on only what is later than it knew, and says how long ago it was, so echoes don't prolong the wait.

**A wrong guess.** The first test still failed with the fix. It took longer to fill the nodes than its shortened `--full-after`, so events were rightly given up before the readout began.

**Cost.** A large cluster now waits as a small one does: old events that filters get anywhere put off the last resort everywhere. While the signal is up, a node sends at most one message of each kind to 14 others every 0.4 s.
News takes up to 0.4 s a hop, and 500 nodes are six hops across. So a `--full-after` of under 3 s can still pass before it arrives there. That is worked out, not measured.

**Tests.** `SkewedReadoutsScenarioTest.norOnNodesThatShareNoGroupWithThatOne` and `norThereWhileAbandonedEventsHoldTheLateReadoutUp`.
