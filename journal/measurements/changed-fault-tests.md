# Fault tests that changed since 0.6.0

A fault test that is wrong may be replaced only with one as strict. The checker, a model that wrote none of the changes, read every
change to an existing test, simulator rule and audit fault from 0.6.0 up to commit 25a68ae6. The checker of 0.8.0, another model, [checked the tightenings](#the-first-checkers-tightenings) that the first made itself.

| Test | Change | Why | Verdict |
|---|---|---|---|
| `OverloadModelTest` | One of six seeds must meet the limits, and all a floor of 1,200. Seed 1 had to meet them | [The model is chaotic](../bugs/overload-model-passed-by-its-seed.md) | **Weaker, and left so.** Seed 1 fails: 1,594 whole and 1,290 finished events a second, against 1,700 and 1,600. Holding the mean of six to the old limits passed on one commit, and failed on a later one with 1,595 finished. Four of nine seeds meet the limits, and six did in 0.6.0 |
| `ReturningFullScenarioTest` | Disks of 42 segments, not 40 | 800 half-built events no longer fit, [a cost of a fix](../bugs/44-checkpoints-eat-the-reserve.md) | **Weaker; partly restored.** The old test was right, and its 800 events on 40 segments get `FULL` before the fault. It now runs 300 and 780 on 40 segments, and 800 on 42 |
| `OperatorOnCall`, in `Trial` | Declares lost the dead nodes that the status names | No timer ends a wait after a reboot or a restore | **Was too wide; tightened.** One power cut excused a node for the rest of the seed. The excuse now ends once all its replicas have had an owner and full trust for 3 s. Seeds 0 to 399 pass |
| `WitnessScenarioTest`, cut links | The dead holder is declared lost | The timer is gone | **Was weaker; restored.** The order came after the cuts had healed, where the timer ran out during them. It now comes during them too |
| `WitnessScenarioTest`, a witness loses its disk; `RestartScenarioTest`, a voter does | One was dropped, and the other takes a command | An empty node can't speak for a disk that may not be mounted yet | **Demands less after a reboot, by design.** The dropped case is back for processes that merely restarted |
| Other cases of those two, `RestartWaitTest`, `DamagedTailScenarioTest` | An order replaces the 60 s. The late node's peers are killed, not rebooted. The new group is laid out after the reboot, not across it | The old ones demanded the timer that lost data | Stricter on data. They no longer demand unaided service after a reboot beside a dead node, which is the fix's price |
| `PlantedBugTest` | One bug is replaced, and one shows as `NO_MAJORITY`, not as a loss | Both needed the timer | As strict |
| `Rollback` | Adds witnesses over a minute late, and restores without a reboot | Neither may lose data now | Stricter |
| `AwaitedFetches`, `CheckedClient` | Reads that end while fetching are judged too. A payload sent before the refusal counts as progress | Such reads no longer say `DAMAGED` | As strict: each payload counts once |
| `Cluster` | Maps are compared within one cluster. Clients get no extra seed | Two clusters rightly differ. Emptied seeds now rejoin | As strict, and stricter |
| `MembershipScenarioTest`, the audit's `NodeFaults` and `ZONE_OUT`, `LossesTest`, both `ModelCluster`s | Only owners' members are read, or followers' are supplied | Followers now report members too | As strict |
| `SalvageScenarioTest` | A fresh client for each salvage, and new cases | The call takes nodes without a vote | As strict on salvage. It no longer uses a client from before the fault, nor does the command |
| The audit's `DECLARE_LOST`, `MaintenanceIT` | The restart deletes the marker. The latter first demands service after a plain restart | Only a reboot waits now | As strict, with the same limits |
| The audit's `IndexedHistory` | Only the default retry window may shrink | A window that was asked for holds | Stricter |
| `RetryWindowTest` | More deleted events, a window of 6 minutes for that of an hour, and more slack | Deleted events borrow room | The slack for 60 s had grown to 1.2 s, and is 1 s again. Otherwise as strict |
| `PlannerTest` | A drained, dead node stays in the map, retired | Dropping it forgot the drain | The old test was wrong; as strict |
| `StoppedGroupsTest` | Half of the nodes are no longer enough | An even split raised the busy signal | The old test was wrong; as strict |
| `PutRefusalTest` | All nodes deny, not one | One node's denial is no longer final | **Had dropped a true case; restored:** doubt stays when only the owner denies |
| `WorkerLoopTest` | The claim is past its longest hold | A refused keep must leave its claim renewed | As strict, with `ClaimTest.renewalOutlivesARefusedKeep` |
| `StatusPageTest`, `ChangeLogTest`, `RunSurveyTest`, `HandshakeTest`, alert tests | New words, versions and signatures. Empty for all zeros. Copies in distinct racks | The output changed | As strict |
| `LiveClusterTest`, `StallScenarioTest` | A greedy farm replaces one with short leases. A limit of 1.1 s replaces 1.5 s | Both cases are new in 0.7.0 | The short leases are now left to `BlameTest`'s model. The limit is stricter, on a test that is expected to fail |
| `ArchitectureTest` | `request` may use `capacity`, and `node` may use `peer` | The filters' supply, and the marker | **Looser by two edges,** and left so. It is no fault test |
| A tester's script: an old node at the third seed's address | All three nodes start once upgraded, and then the third goes back to 0.6.0 and its old folder | A first start has no marker, so it waits for an absent node, as after a reboot | As strict on `DENIED`: 2,400 of 2,400 puts were saved, and 80 of 80 claims answered. With the versions swapped and an empty third node, 0.6.0 denies 302 puts and 26 claims. An upgrade that misses a node now stops until that one is upgraded or declared lost |

## The first checker's tightenings

They are commit 7e6b11c2. None is weaker than what it replaced. One proved too strict for a frozen node, and has [a row below](#fault-tests-that-changed-in-080).

| Test | Verdict |
|---|---|
| `PutRefusalTest`, and `WitnessScenarioTest`'s witness that loses its disk | Added cases, which assert what their rows say |
| `RetryWindowTest` | Stricter: the slack is 1 s for 60 s, and 6 s for 6 minutes |
| `OperatorOnCall`'s excuse | Stricter: it only ever ends sooner |
| `ReturningFullScenarioTest` | Stricter, by two cases on 40 segments. 800 events on 40 stay out, as its row says |
| `WitnessScenarioTest`, cut links | Stricter. It doesn't assert that an order gets through the cuts. One does in at least seven of its eight seeds |

# Fault tests that changed in 0.8.0

This version's checker wrote none of the changes in the next table. It also read the changes to existing tests and rules that nobody had listed, up to commit 66d8f501.
Its own changes, and later ones, had [a second checker](#the-second-check-of-080). Older changes are bugs
[28](../bugs/28-audit-waits-lengthened.md), [29](../bugs/29-scenarios-that-were-moved.md) and [30](../bugs/30-simulator-excused-failures.md).

| Test | Change | Why | Verdict |
|---|---|---|---|
| `SpanMergerTest`, `DeletedEventsTest`, `DiscardTest`, `ReplayTest`, the benchmark's `ValueRules` | A number in a span, or between the ends of an emptied run with gaps, gets `TOO_LATE` | They demanded [the wrong answer](../bugs/05-finished-for-what-never-came.md). The audit and the simulator no longer allow it | The old tests were wrong. Stricter: `FINISHED` now needs a delete. A finished event in a span may get either answer, but a recent one must get `FINISHED` |
| `PlantedBugTest` | The bug that forgets a finished event is planted in `Finished.contains` | Puts no longer ask `Run.forgot` | As strict: it is the same bug, where puts now look |
| `SickNodeScenarioTest.anOwnerThatGetsNoLargePacketsGivesUpItsGroups` | Events are deleted after each 5 s of its first 15 | It put 3 MB on disks of 2.5 MB, so it got `FULL` once every put arrived | The old test was wrong. The rounds give the owner more time, but `aNodeThatGetsNoLargePacketsOwnsNothingWhileThatLasts` gives it less than the old did |
| `TrialTest.aYoungGroupServesAfterARebootWithAMinorityDead` | `YoungGroupScenarioTest` replaces it | It ran one seed, which misses the fault after any change of the messages | Stricter: the fault is built, not met by a seed. Service returns only once the dead node is declared lost, as in the seeds |
| `BoundsTest.unfinishedHandshakesAreBoundedPerAddress` | The oldest silent caller is closed, not the newest, and a node must then get in | Closing the newest was bug 22 | The old test was wrong. As strict on the bound, and it demands service too |
| `OperatorOnCall.startAll` | Empties a node that was declared lost by the identity that it starts with, not by the one that it last had in memory | Seed 8007160 of `ee5323e5`: a power cut undid a damaged node's change of identity, so it came back as the lost one and rightly stayed idle | The old rule was wrong. As strict: only an identity that was declared lost is emptied |
| `OverfullMovesScenarioTest`, a drain that is undone | The drained node must end under 90% full, not within 5% of where it began. The other three keep that limit. No node may store more bytes than before, and nothing may move afterwards | The drained node ends 6% up, by garbage in segments that are over 70% live | **Looser on that node's fill, and left so,** since the old limit passes or fails with the seed. **So does the new test:** on one of six seeds another node ends at 88%. On all six the busy signal is still up at the end, which the test doesn't ask |
| The simulator's rule "quarantined by workers that finish nothing" | After twice the run's count, and at least 10, an event finished in any group will do | [The promise changed](../bugs/19-lone-workers-deadly-event.md). **Looser** for those events | **Looser, as the promise is.** It doesn't check that no other event failed meanwhile, which `FailedClaimScenarioTest` does. A farm that finishes nothing is caught as before |
| `FileDiskTest.aBlockThatFailsOnlyForAWhileIsNotDamaged` | Moved to `NodeTest`. A client must read the fragment after the error, which now lasts 6 s and a restart, not 2 s | It demanded that one read of the file wait out the error. But a dead sector must fail, or no peer is asked, so [the fix](../bugs/passing-read-error-loses-data.md) is above `FileDisk` | The old test was wrong. Stricter on the data. It allows `DAMAGED` while the error lasts |
| `NeededDisksTest` | A new controller asks the groups that have dropped the node, or whose earlier targets may be lost, not all that it hasn't heard from | Asking all was bug 13 | The old test was wrong. As strict: the case that it guarded is now tested itself, across a change of controller |
| `LossesTest` | A replica that was never filled votes, and still never inherits | It does vote, and no node reported one before | The old test was wrong. As strict on who inherits |
| `ClaimTest`, a worker's links and questions | Links to the three seeds aren't counted, and the seeds get two pings each | A client now asks its seeds before it calls (bug 34) | **Looser by three links,** which is the fix's price. As strict on the other nodes, and the pings are counted exactly |
| `WitnessScenarioTest`, the set-up | The readout repeats its first put just before the fault | After a pause it now waits 1 s for silent seeds. So the put that must be in doubt was never sent, and one planted bug went uncaught | As strict: the repeated put stores nothing, and the fault is met again |
| `UnreachableOwnerScenarioTest.oneReadoutWithABadLinkMovesNothingEvenWhileTheOthersPause` | A put that was passed on shows that the cut works, not one that failed | None fails now (bug 10) | As strict: only its proof that the cut works changed |
| `PutOutageTest.anOwnerWhoseAnswersAreAlwaysLateIsNotAskedWhetherItStillOwns` | Counts only questions about the group, and over five puts, not one | The seeds' pings were counted too | As strict, over more puts |
| The simulator's `Checker` | A release or delete may get `FULL` if it was called while a keep of the same claim was under way | Verdicts of one claim take effect in order, so it waits with that keep | The old rule was wrong. **Looser in that one case,** which includes a keep that ended in doubt. Other claims' deletes are held to the old rule |
| `RecoveryTest`: a tear after the last batch, a torn superblock, and a start with a damaged tail | The first two undo or tear both superblocks of the round. The last tears the start's first write and demands the report of damage, where it named the copy to write | [A round now writes two](../bugs/21-two-cases-of-recovery.md) | As strict. The last is stricter, as it tests the outcome |
| `DamagedTailScenarioTest`: damage to the newest superblock, and a power cut in a start | One rotten superblock must never hide the damage, and the old demands hold with two. The 200 power cuts also run with each superblock rotten | The same. With a spare record, the planted bug showed no more | Stricter: the old 200 cuts and the old demands are all among the new |
| `ResultScenarioTest`, both | After the first `FULL`, 64 KB more go into a begun event. The assertions are the same | They took the first `FULL` for a buffer that stays full. With the map charged 1.5 KB more it stood at 98.6%, and the test's own delete rightly ended the refusal at 98.2% | The old set-up was wrong. As strict, on a fuller buffer |
| `RetiredRunsTest` | A retired run's config has no leave-outs | [They are dropped](../bugs/run-control-wedges-a-full-buffer.md) | As strict on all that a retired run still keeps |
| `Cluster.audit` | With one replica, the state of a disk that has lost a superblock is no longer compared with its own past | Seed 8026355 of `cc2bdaca` rotted the last batch and the superblocks of the only copy. That is the limit of [bug 21](../bugs/21-two-cases-of-recovery.md), and the promises let one replica lose data to damage | The old rule was wrong where a disk looks older. **Looser than it need be, and left so:** one rotten superblock excuses the disk for the rest of the seed, where it now takes two to hide damage. Only with one replica |
| `NeedlessRefusalScenarioTest`, new in this version | A refusal's age is taken by its readout's clock, not by the timeline | A busy program's clock runs ahead of the timeline, so puts that ended at their deadline seemed 2.4 s old | The old measure was wrong: the deadline runs by that clock. The limits are the same |
| `SimNode.noteTrust` | Time in which a node is frozen doesn't count toward the 3 s after which its reboot excuses no wait | Seed 8032842 of `cc2bdaca`: a rebooted node was frozen before it had caught up, and then killed, so it rightly waited again | The first checker's rule was wrong there, as a frozen node only seems settled. Looser for just such a node, and still stricter than before that rule |
| `PlannerTest.aReplacedIdentityStaysWhileAStoppedGroupMayHaveMadeItAVoter`, new in this version | The test edits the target itself | A stopped group is no longer retargeted | As strict on the node's record |
| `LastResortScenarioTest`, `SpareEntriesScenarioTest` | A longer `--full-after`, and more seeds, beside the old | Two fixes | Stricter |
| `Trial`, `Faults`, `OperatorOnCall`, `MajorityRule` | In two fifths of the seeds that lost a minority, it is half dead instead. Nothing is demanded of such a node, and one that is awaited after a reboot is stopped and declared lost | New faults | As strict on every old fault, each of which now gets fewer seeds. The new ones excuse refusals for 5 s |
| `PayloadPlace`, for `MajorityRule` | A copy that failed a read is looked at too | Nodes now keep it | As strict: its bytes on the disk still decide |
| `SecuredClusterTest` | Every client role may call `Hears` and `Forward` | They are new calls, for bug 10 | As strict on the old calls |
| `StoppedGroupScenariosTest` | Java gets its burst again | Bug 31 | Stricter |
| `HandshakeTest`, `PlannerTest`, the C++ and Python tests of the exit, the alert tests, the models' fixtures | New versions, signatures and cases, and marks of expected failure removed | The fixes | As strict |
| `RecoveryFuzzer`'s sample disk | It gets nine more events, up to twice, until the last nine are in the log alone. The assertions are the same | With the map charged more, the checkpoint that it waited for came from a compaction, and a second followed | As strict: only the set-up changed, and it still asserts what it needs |
| `MarkerFilesTest.litterIsBoundedAndAMarkerWhoseDataExistsStays` | Exactly `KEPT` spare markers and two in use, where `KEPT` was the most in all | Markers in use are no longer counted as litter | Looser by two files, and now exact |

## The second check of 0.8.0

A second checker, a model, wrote none of these changes. It read 27a8f6c5, the checker's own 2982dbed, 42ae0ea0 and 51743af0, and every change to an existing test,
simulator rule or audit rule from 66d8f501 up to 2b77dd5c. It ran nothing. No test that passed before is now marked as expected to fail.

| Test | Change | Why | Verdict |
|---|---|---|---|
| `SimNode.noteTrust`, for `OperatorOnCall` | A reboot's excuse ends 3 s after all the node's waits are over and its replicas have owners. It ended once they took part and had owners | A replica takes part while a witness's longer log still binds it. If that witness is its owner and can send no entry, the excuse ended, and nobody gave the [promised command](../../docs/limits.md#waits) that the status asked for. Seeds 8042830, 8044057, 8050019 and 8050779 on 9e758a8b | The old rule was wrong: it ended the excuse during a wait that the promises allow. **Looser, and left so:** nothing limits how long a replica may stay bound beside a healthy owner. If a bug kept it so, its node would be excused for the rest of the seed, and the operator's command could hide a needless wait. A node that only ever restarted its process, on a sound disk, still gets no help, and the rules on data are the same |
| The audit's `StallRule` (2982dbed) | `FULL` is a stall too if every node began under 25% full. An overload excuses only the puts that began before its end. A stall counts from its first put | `FULL` from a nearly empty buffer passed, and an overload that had ended excused the next fault | Stricter on both. **Looser by up to 0.5 s in one case, and left so:** a stall whose first put began within 0.5 s of the fault's start used to count from that start. So one that is over its limit by less could now pass. A put that began before the fault now counts in full |
| The audit's `KILL_IN_CLOSE` and `DEAD_DATA_LINKS` (2982dbed) | A second fault meets the closed run's backlog. The latter waits until it has a link to kill | [Bug 28](../bugs/28-audit-waits-lengthened.md). A fault that killed no link passed | Stricter, with the same limits. The added random draw changes a seed's later choices |
| `BusyScenarioTest.halfBuiltEventsDoNotHoldAnObedientTriggerForEver` (42ae0ea0) | The trigger resumes if the signal is down 5 s after it rose. Three more seeds run at a faster pace | [A signal that rose under 85% rightly falls](../bugs/29-scenarios-that-were-moved.md) | The old test was wrong there. As strict on the 35 s, from the last rise. **Looser on a fall, and left so:** it doesn't ask that the fill was under 85%, so it could miss a signal that wrongly falls within 5 s, if a later rise holds |
| `MembershipScenarioTest`, `RunControlScenarioTest` (42ae0ea0) | A second case wipes a voter as the controller grows. The retry comes after 15 s, not 14 | [Both had been moved](../bugs/29-scenarios-that-were-moved.md) | Stricter. The first case asserts what it did, and the retry has its original timing again |
| `RefusalRules`, `CheckedClient`, the simulator's `CheckerTest` (51743af0) | Only copies out of reach excuse `DAMAGED` | [Bug 30](../bugs/30-simulator-excused-failures.md) | Stricter: `DAMAGED` loses two excuses, and a read that runs out of time gains none |
| `WriterScenariosTest.putsOfJavasShutdownHooksAreSaved` | 100 hooks put 10 events each, and one callback takes 2 s. One hook put 20 | The exit's wait was counted once for each thread | Stricter, with the same deadline: all 1,000 must be saved. A lone hook is no longer run here, so one hook's wait could cover for another that returns too soon |
| Python's `test_ending`, a child that is terminated in native code | The refusal comes 1 s late, and the set-up is shared with new cases | A child must wait for its answer | Stricter: it must still print the loss and end by `SIGTERM`, and now has to wait for that |
| `RestartSafetyTest` | Three puts and waits, not one, and every replica must be complete | [The wait ended too soon](../bugs/wait-ends-before-copies-are-saved.md), and a checkpoint can hide that | Stricter: the first round is the old test, and all three must pass |
| `NodeCommandsTest`, a node that is declared lost after its replacement | The order is repeated while the replacement is down, and must fail | [It took the replacement](../bugs/declare-lost-took-the-replacement.md) | Stricter: the old assertions follow it |
| `OverfullMovesScenarioTest`, `PassingReadErrorScenarioTest`, `SeedCheckTest`, `FakeCluster`, C++'s `link_test` | Steps moved into shared methods, and a new signature | New cases use them | As strict: the old cases keep their seeds, times and assertions |
| `WriterScenariosTest.aJavaShutdownHookMayPutUnderItsCallbacksLock` | Ten puts, not one, of which one is refused, and a deadline of 50 s, not 2 s | [Later puts were not sent](../bugs/java-hook-puts-under-a-lock.md) | Stricter: all must reach the cluster, the loss must be printed, and no deadline may run out |

# Fault tests that changed in 0.9.0

This version's checker, a model, wrote none of the changes. It read every change to an existing test or simulator rule from 5c8a8f5e **up to fe988db8**, and 5c8a8f5e itself. No audit rule changed.
It ran the cases whose rows give figures of its own, and only read the rest. What is marked **tightened** or **added** is its own work, which nobody else has checked.

| Test | Change | Why | Verdict |
|---|---|---|---|
| `FailoverScenarioTest.aFailoverInABurstWaitsForNoPutAndRepeatsNothing` | Seed 1 keeps its six counts. The two limits of time are demanded of one seed in eight, and, in a test that is expected to fail, of all 60 | [It passed by its seed, and now fails](../bugs/slow-failover-near-capacity.md) | **The old test was right, and what must pass is weaker.** 5 of seeds 1 to 20 miss a limit on 64588784, and all keep the six counts. The old demand stands as an expected failure, which luck can't pass, and is a known issue. **Tightened:** three seeds of 14 must meet the limits and the six counts together. A product that was slow in half of its failovers would still pass |
| `FailedClaimScenarioTest.workerThatBreaksWithTwoEventsLeftQuarantinesNeither` | It is expected to fail over 20 seeds, and one of 40 seeds must pass | [It passed by its seed](../bugs/broken-worker-quarantines-a-last-event.md) | **The old test was right, and what must pass is much weaker.** Only 8 of 40 seeds pass on 64588784, so the passing test shows just that the rule exists. The old demand stands as an expected failure, which luck can't pass, and is a known issue. Not tightened: luck already fails it once in 7,500 changes of the messages |
| `SlowNodeScenarioTest.ofTwoLoansThatComeTogetherOnlyOneIsKept` | It goes through seeds until three have brought two loans together, and each of those must end as before | Seed 1 did so by luck: the loans came together in 16 of 30 seeds on `23cefc7e`, and any change of messages deals anew | The old set-up was wrong to count on its seed. Stricter on two loans. **Weaker on lending:** it no longer asks that both nodes lend within 3 s. On 64588784 both do in 28 of 100 seeds, and the borrower has gained nothing by then in 47, but owns two groups 10 s after they recover. That was not traced. **Tightened:** in every seed that it runs, the borrower must end with two groups at most |
| `ReturningFullScenarioTest` | 750 events on 40 segments and 780 on 41, for 780 on 40 | Only 757 fit before the fault, [a cost of a fix](../bugs/47-completing-fragments-refused.md) | **The old test was right, and this is weaker** by 30 events or one segment. The fault and the assertion are the same. **Added:** the case of 0.6.0, 800 on 40, as an expected failure and a [known issue](../bugs/reserves-cost-a-small-node-room.md). It misses by 43 events, so luck can't pass it |
| The simulator's `SimNode.noteTrust` | A rebooted node keeps its cause to wait while a blank voter of its own still waits | Seed 9033895 on `0493a935`. The rule looked only at the replicas that a node holds, so the trial's operator never gave the order that the status asked for | The old rule was wrong: it ended the excuse during a wait that the promises allow. **Looser, and left so:** a blank voter that wrongly waited for ever would keep its rebooted node excused. It gives no node an excuse that had none, and the rules on data are the same |
| `LostPayloadScenarioTest.itsOwnerCanBeDrained`, now `itsOwnerIsDrainedOnceItsEventIsDeleted` and `itsOwnerIsDrainedOnceItIsDeclaredLost` | The drain must not end for 120 s, must name the event, and must end after the operator's step | It demanded [the loss of a copy](../bugs/drain-leaves-unreadable-copies.md) that may read right again | The old test was wrong: the drain destroyed a copy. Stricter on data. **It demands less service, as the promise now does:** a drain needs an operator. With one replica, the checks that the fragment stays `DAMAGED` after the move are gone, as its event is deleted first |
| `NodeCommandsTest`: `initsThatNameDifferentNodesChooseOneFounder`, `initsThatReachDifferentSeedsFormOneClusterAtMost`, `twoInitsFormOneCluster` | In the first, the last seed is down, not the first. The second waits 5 s for a seed, not 60. The third no longer compares the founders | The first demanded [the unsafe choice](../bugs/inits-across-a-cut.md). The second now waits its time out, twice | The first test was wrong, and its fault must now form nothing. **So less service is demanded:** no cluster forms while the first seed is down. The second is as strict, and passes if neither forms, as it always would have. **The third is looser by one assertion,** which the first makes for three lists of nodes |
| `SeedCheckTest`, `FakeNode` | A fake that denies names a cluster: a new one where the test forms anew, else its own | [Real nodes now do](../bugs/old-majority-beside-other-credentials.md) | As strict. The old denial, which names no cluster, now stops a client where two of three seeds give it, and a new case demands that |
| `RunControlScenarioTest.ordersThatAddToTheRecordsOfRunsLeaveAFullBufferItsRoomForClaims` | Its 25 orders must now pass. Larger ones follow until one is refused, and then it drains as before | [Leave-outs are packed](../bugs/leave-outs-wait-in-a-full-buffer.md), so 25 such orders no longer reach the refusal | The old test demanded a refusal that is no longer needed. As strict: it still reaches one, drains, and repeats the order |
| `AdminCommandsTest.aFullMapTakesNoNewRunButStillClosesOne`, `FormerMapTest` | The map is filled with leave-outs that don't pack, not with plain runs | [80,000 plain runs no longer fill it](../bugs/closed-runs-fill-the-map.md) | As strict: the assertions are the same, on a map that is really full |
| `StalledLogIT.aJavaClientGoesOnAnswering` | The log stalls from the line about the callback on, not from its first line | In a network namespace with only loopback, another line came first, and the awaited one never did | The old test was wrong: it could stall on a line that it didn't wait for, and then never get to its own. As strict on the client's own log. **Looser, and left so:** a library's earlier line on the client's thread would go unseen |
| `RunsInAFullBufferScenarioTest` | A mark of expected failure is gone, and a case is new | [Leave-outs are packed](../bugs/leave-outs-wait-in-a-full-buffer.md) | The old cases are unchanged, but **three of them test less than their names say:** their 300 neighbours now pack into a few bytes. `ManyLeaveOutsScenarioTest` has leave-outs that don't fit, with a change and a close. It doesn't send two such orders at once |
| `SkewedReadoutsScenarioTest`, new in this version: the two cases on 16 nodes | They wait 45 s of the timeline with a `--full-after` of 30 s. It was 24 s between puts, with 15 s | They changed with [their fix](../bugs/late-readout-on-distant-nodes.md) | The first still fails in its old form. But it gives events up by the end of its first round, so its set-up seems to outlast 15 s, and the old test was probably wrong. With 30 s none is given up in 100 s. The second passes in both forms |
| The same: a run that all have left | Windows of 8, not 1, and both orders of the runs. Over an eighth must be given up, not just one | More cases | Stricter on the outcome. The old windows passed too, on 827c3cb2 |
| The same: `norIfTheEarlyReadoutHasGoneOnToTheNextRun`, `norIfTheNextRunHasALowerNumber`, `norIfTheyGoBackToARunThatWasOpenedEarlier` | The first passed, and is now expected to fail. The second is gone. The readouts have 1,000 events to put first, not 48 | [A fix was taken back](../bugs/late-readout-in-another-run.md) | **The old tests were right, and the product misses them again:** in their old form the first two give up 54 and 53 of about 250 events on 6095986b. It is a known issue. The expected failures ask for more than the old tests did, so a partial fix won't show |
| `WriterScenariosTest` | Nodes of 512M, not the smallest. The hook under a lock puts ten events, with the usual deadline and not 2 s | The streams filled the nodes on a quick machine. [Later puts were not sent](../bugs/java-hook-puts-under-a-lock.md) | The old set-up was wrong, as these cases are about a healthy cluster. The hook's case is stricter: all ten must arrive, and no deadline may run out. It doesn't time the exit |
| `TrialTest` | Three seeds that were expected to fail are gone | [Each was traced](../bugs/25-fresh-seeds-still-fail.md) | Stricter: a test builds each fault, which a seed meets only until the messages change |
| Python's `test_nothing_waits_for_a_thread_once_none_runs` | The gateway's one reply never comes | Any of three connections could get it | The old set-up was a race. As strict: the program must still end |
| `StatusPageTest`, `DiagnosisTest`, `ReplayTest`, `HandshakeTest`, the monitor's `ModelCluster` | New words and versions. Refused puts are "held up", not "losing data" | [The output changed](../bugs/page-misreads-an-outage.md) | As strict. Refusals must still be red, and a new case demands "losing data" for incomplete events |
| `ArchitectureTest`, `SecuredClusterTest` | `capacity` may use `support`. Every role may call `Probe` | The fixes | **Looser by one edge and one call,** and left so. Neither is a fault test |
| `RunTableTest`, `StoredDataTest`, `WideRunsTest`, `PlantedBugTest`, `Network`, `SimDisk`, `Caller`, `LoneNode`, the other fakes and scenarios | New signatures, cases and faults, shared steps, and marks of expected failure removed | The fixes | As strict or stricter. The new faults are off unless a test asks for them |
| `LostPayloadScenarioTest.loseAllCopiesButOneThatIsAway` and its two tests (0.9.0) | The node that is away must still be a member. It had to be a voter. Once declared lost it must be no member, where it had to be no voter | [It demanded the stalled repair](../bugs/death-before-damage-stalls-repair.md) | Not checked yet. Times and faults are the same, and its return must still mend the others |

## From a355837b to 1139151e

Another checker, a model that wrote none of them, read every change to an existing test in that span. No rule of the simulator or the audit changed. It ran only the cases whose rows say so.

| Test | Change | Verdict |
|---|---|---|
| `SkewedReadoutsScenarioTest.filter` | An event counts as given up if its claim lists missing fragments, not if it has any reason to be incomplete | As strict for the old cases, which leave no subdetector out. The two differ for `LEFT_OUT`, which gives nothing up |
| The same: `norWhileThoseThatWereDeletedTakeAllTheReserves`, new | It was narrowed to 12 late events, and claims that don't wait, after [its drafts failed with the fix](../bugs/deleted-events-use-up-the-reserves.md) | A fair test of that rule: it fails with the rule taken out, and passes with five other seeds, windows of 1 to 12, and 20 events. **It shows less than its drafts asked for,** and they are not kept as expected failures. It misses [the rule's cost](../bugs/deleted-events-put-off-the-last-resort.md) |
| The same: `aSkippedEventDoesNotKeepLargeOnesOut`, new | | **Weaker than its name:** it asks only that nothing is given up. On real nodes they are kept out for 15 s, and [longer in a restart](../bugs/restart-renews-a-skipped-events-turn.md) |
| `FailedClaimScenarioTest.workerThatBreaksWithTwoEventsLeftQuarantinesNeither` | All 20 seeds must pass. The test that asked for one seed in 40 is gone | Stricter: the same seeds and steps, and it implies the test that is gone |
| Python's `test_ending.py` | Two marks of expected failure are gone, and cases are new | Stricter: the old cases' steps are the same. The new expected failures are new cases |
| `LostPayloadScenarioTest`, `PassingReadErrorScenarioTest`, `SalvageScenarioTest`, `SegmentEndsScenarioTest`, `ZoneLossScenarioTest`, `CongestedHolderScenarioTest` | Shared steps, and new cases | As strict: the same faults, times and assertions |
| `ClaimScenarioTest.quarantineNeedsThreeWorkers` | The worker finishes the healthy event after its first two claims of the other, not during the first | The claims' number and the assertions are the same. It was restored when [that fix was undone](../bugs/farm-breaks-while-it-holds-events.md) |
| `LateOrdersTest.aNewOrderGivesUpTheOneBeforeAndMistakesAreRefused` | An `EV.PROCEED` with no order gets `UNKNOWN`, not `INVALID` | The old test was wrong: it demanded a refusal that a resent order made false. The run must still be open |
| `FakeNode` | A link counts its unflushed frames as queued, where it said 0. It can be slowed | As strict, and nearer to a real link |
| The other tests and fakes, `Network`, `SimLink` | New signatures, cases and faults, and marks of expected failure removed | As strict or stricter |

## In 07a90450, 011ef229 and 740ec211

A tester of the fixes, a model that wrote none of these tests, checked them. The runs are of 740ec211.

| Test | Change | Verdict |
|---|---|---|
| `ArchiverTest.eventThatNoFilterCouldFinishIsArchivedApart` | The healthy event is finished after the other's first failure, not just before | The old test was wrong: since 0.6.0 at least, the manual asks for a finish since the first failure. As strict: the same workers, attempts and assertions. The old form was only read |
| `ClaimScenarioTest.quarantineNeedsThreeWorkers` | The healthy event is finished during the second claim, not the first | The old test was wrong in the same way, and now fails. As strict: the third failure is still a proven worker's, and quarantine must still wait for the fifth, by a third worker |
| `SimNode.votesBlank` | A rebooted node keeps its cause to wait while it is a blank voter, and not only until its witnesses answer | The old rule was wrong: its operator ignored the status's advice. **Looser by that one case,** in which a trial no longer demands recovery unaided. The operator still declares only what `AwaitedNodes` names, as the status does. It leaves out half-dead nodes' reports, which a real status may have. With them, the same nodes were named, in the scenario and in seed 8004285 |
| `YoungGroupScenarioTest.aTrialsOperatorHelpsSuchAVoterThatAHalfDeadWitnessBinds` | It replaces seed 8004285 in `TrialTest` | As strict on that cause: both fail with the old `SimNode`, and pass with the new. It has three replicas and one half-dead node, where the seed had five and two. It asks for full copies, where the seed asked that runs close |
| `SalvageSearchScenarioTest.salvageWaitsForAHolderThatOnlyTheOperatorReaches` | The mark is gone. It demands `NO_MAJORITY`, not any refusal, and all fragments once the cut is mended | Stricter, with the same fault. The old test was right, and passes without its mark |
| The same: `aCopyThatItsHolderCannotReadJustNowIsKept` | The mark is gone. The first salvage must be refused, where it could succeed | Stricter, with the same fault and times. The old test was right, and passes without its mark |

## In 8e1d3e24 and 4e9afc87

The repair tester, a model that wrote none of these tests, checked them. It ran the new cases, and the scenario also with the old `noteTrust`. It only read the old cases of `LossesTest`.

| Test | Change | Verdict |
|---|---|---|
| `LossesTest.aLearnerWithRoomInheritsHoweverLittleItHasFetched` | It replaces `aLearnerThatHasFetchedLittleLeavesTheGroupToAVoterThatHasThePayloads`, and demands the other heir | The old test was wrong: it demanded the choice that [lost 900 events](../bugs/salvage-picks-a-stale-voter.md). As strict: it names the heir exactly |
| The same: `aFullLearnerLeavesTheGroupToAVoterThatHasEveryPut` | It replaces `soDoesOneThatHasNoRoomForTheRest` | Stricter on the first half, with the same sizes. **The second half is gone:** a full learner that stores more than the voter kept its newer log. That was a stand-in for "has later puts", which the next row tests directly. But it was not wrong, and such a learner now gives way if its later entries are only verdicts. **Since restored,** in `aFullLearnerGivesWayToAVoterThatHasEveryPutOnlyIfTheRestDoesNotFit`, whose first half now demands the voter as the second choice. Only its author has checked that |
| The same: `butNotToOneThatMayHaveMissedAPut` | It replaces `butNotToOneWhoseLogEndsBeforeTheLearnerCame` | Stricter: one missed put is enough, and so is another term. The old test was right, and the new rule gives its answer too |
| The same: `soDoesAFullVoter`, `aFullNodeThatLacksNothingKeepsItsNewerLog`, new | | The second is right. **The first demands a choice that can [undo verdicts needlessly](../bugs/salvage-undoes-a-full-survivors-verdicts.md),** and must change with that bug's fix. It now demands both heirs, the newest first. Only its author has checked that |
| `SimNode.noteTrust` | A rebooted node keeps its cause to wait while the newest map has it as a voter of a group that it doesn't hold | The old rule was wrong: that voter must wait, and its operator ignored the status's advice. The new scenario fails with it, and passes now. **Looser by that case.** The excuse is the whole node's, so it then covers its other groups too. But it is only prolonged, never given: a node whose process merely restarted gets none, and only silent nodes that `AwaitedNodes` names are declared lost |

## In 09396ff6, 7ce9fd71 and 8a7152e7

A tester of the links' fixes, a model that wrote none of these changes, checked them.

| Test | Change | Verdict |
|---|---|---|
| `aPutThatIsStillLeavingIsNoSilence` | It moved from `SlowLinkTest` to `SlowUplinkTest`, with a real node. Its deadline is 30 s, not 5, and it no longer counts dials | The old test was wrong for a fix in the node, which a fake node can't show. **The new one is weaker:** it passed, in its one such run, with the node's signs of life taken out. `SlowLinkTest.signsOfLifeKeepTheLinkOfAPutThatIsStillLeaving` keeps the old deadline and assertions, but fakes the signs. So the checker added `theNodeShowsSignsOfLifeWhileALargeCallArrives`, which fails without them. It asks only for the first sign |
| `ArchiverTest.eventThatNoFilterCouldFinishIsArchivedApart` | The abandoned claims' lease is 1 s, not 100 ms | The old test was wrong: a grant that comes after its lease is rightly given back, and `filter_attempts` counts that claim too. As strict: three leases still run out, within the same wait of 5 s, and the assertions are the same. A reply that takes over 1 s would still fail it. The old form was only read |

## In 41f333e7

The uplink tester, a model that wrote neither form of this test, ran both on that commit.

| Test | Change | Verdict |
|---|---|---|
| `NeedlessRefusalScenarioTest`: the cold readout, and the burst | After seeds 1 to 3 it adds seeds, up to 20, until a put is over 3 s late | The old test was wrong: it failed only its check that the trouble had happened. The cold readout's longest puts took 2.5 to 2.8 s, and none was refused. The figures are the same if owners never resign. As strict: the three seeds, the load and both limits stay, and seed 4 has a put of 3.6 s. With nodes made to refuse at 60% of the deadline, the burst's case fails. The cold readout's doesn't notice that |

## In fded6952

A developer, a model that wrote neither form of this test, ran both repeatedly with the Java worker, and the new one once in each language.

| Test | Change | Verdict |
|---|---|---|
| `WorkerScenariosTest.keepsThatWaitForRoomKeepTheirClaims` | Once new events are refused, it also uses up the reserves by completing events | The old test was wrong: 3 s of refusals don't show that a buffer stays full. It failed 2 of 32 runs, both at its check that some keeps wait. In the one that was probed, a new event of 200 kB was saved just then, so the keeps had rightly passed. As strict: the lease, the wait and the assertions stay, and 16 of the 24 keeps waited in each of 10 runs, as in the old form's good runs. Both forms fail if the worker stops renewing at `FULL`, or gives its keep up |

## In 9fbd08be

The tester of the last fixes, a model, read these and did not run them.

| Test | Change | Verdict |
|---|---|---|
| `LossesTest`, with a full learner and a full voter | They demand both heirs, the newest first. Two others also forbid a second choice | The two old ones were wrong, as they demanded the older log without trying the reserves. Each new one is at least as strict |

## In 0.10.0

A reviewer, a model that wrote none of the changes, read every changed or deleted test and checker rule, and the CI, from 3c4bf8c9 through fb7abb8f.
A verdict rests on reading unless it names a run. [A second reviewer](#the-second-check) checked [the first one's own changes](#the-reviewers-own-changes), and the later ones.

### Weaker, and restored

| Test | Change | Verdict |
|---|---|---|
| Python: a child's own handler exits while it waits for a thread | Skipped before Python 3.13 | **It hid a loss**, of an ending that the manual advises. It failed on 3.11. The library is fixed, and a second case ends as 3.12 does, so that CI's 3.13 sees it |
| `SkewedReadoutsScenarioTest`, deleted events in the reserves | It waits 30 s more | **It hid [a bug](../bugs/new-owner-prolongs-a-leave-outs-wait.md).** That is fixed, and the wait is gone |
| The benchmark's checker | A verdict that got `FINISHED` counts | Right in itself, but two made-up histories of a vanished event passed. In one, a former holder's delete stood in for the archiver. In the other, a rejected delete began the retry window. Both are now violations |
| `MajorityRule` | A salvage excuses no copy, but a dump does | Stricter, but one dump excused its node for good. It now excuses only earlier puts. All 43 planted bugs are caught |
| `LastResortScenarioTest`, `StuckTimerTest`, the patient run | Deleted | Seven cases hold for `--full-after` too: failing filters, another run's events, a patient run, kept events, other groups that flow, a freeze and a restart. They are back, in `FullAfterScenarioTest`, and pass |
| `SkewedReadoutsScenarioTest` | Two cases with abandoned events were deleted. Another let the buffer stop for 330 s | Both are back, one with a leave-out, and the limit is 25 s. They pass |
| The audit's `CLOG` | The late readout completes its events | That tests the new rule, but no longer demanded that `--full-after` make room. It now does both. Three clogs passed |
| `WideRunsTest`, a leave-out in steps | It closes the run | An open run's steps were left untested. Back in `LeftOutInMapTest` |
| `OverdrawnIndexScenarioTest` | It offers both fragments | The old workload passes too, so both run |

### Weaker, and left so

| Test | Change | Verdict |
|---|---|---|
| Python's endings | Twelve cases, and halves of two, were deleted | Run again, 3 of the twelve pass, and one still fails as expected. Four fail as the fragment is unsaved: a handler that raises the signal again, a writer made on a thread, and two with an older `faulthandler`. The narrower promise only records those, as `test_unclosed.py` checks. The other four test what the deleted machinery did |
| C++'s endings | Handlers call `try_close` | The same faults. Nothing tests `close` or `flush` in a handler, which are no longer allowed |
| `oneDroppedFragmentDoesNotStopThem...` | 30 s for 17 events, not 10 | In 10 s only 12 get in. A grant takes two rounds of resends, by design |
| `LoansInOtherGroupsScenarioTest`, now `FullIndex...` | The late readout sends an event at once | A changed workload. The old one is back, and [still expected to fail](../bugs/one-by-one-readout-stops-a-full-buffer.md) |
| `LateArchiverScenarioTest` | It waits until the buffer has stopped, and lets a few more events begin | Looser on standing still. No event may be incomplete, as before, and two expected failures now pass |
| `ManyLeaveOutsScenarioTest` | Half are ready after 2.5 s, not all at once | The leave-out's wait. All must still be claimed |
| The simulator's, audit's and benchmark's rules for `SPACE` | 85% full is enough. The audit allows 5 s before the first `FULL` | By design, and each now also demands the run's setting. The simulator doesn't check the event's age |
| `MajorityRule`, `LostPayloadScenarioTest` | A learner's copy counts once faults have left no voter one | By design. The learner must now mend the others |
| `LateOrdersTest`'s bare order; `ReplayTest`'s repeat; `MovingFilesTest`'s `mv` | Expected failures that pass with another set-up | Each tests the narrower fix that was designed. A connection that is accepted late, an operator's mark and `mv` remain limits |
| `ArchitectureTest` | `replica` and `inspect` may use `config`, and `core` `inspect` | No fault test, and no cycle |
| `AnchoredFileTest`'s overwrite of a busy node | An expected failure that passes with another set-up | A periodic check must notice, where a sync had to. So puts may get `SAVED` until that check |

### As strict

| Test | Change | Verdict |
|---|---|---|
| `.ci/run`, `.ci/test-modules`, the poms | Each module has its own Maven | No check is dropped, and slow tests run. A planted failure in a unit test, one in an `*IT`, a JVM that halts with 0, and a module that runs no test were each reported |
| `PlantedBugTest`, `TrialTest` | A recorded seed first; seeds side by side | The same seeds and demands |
| `FullHeirScenarioTest` | The small heir runs during the missed puts | The old set-up was wrong: run again, it leaves fragments on neither survivor. Every salvage must now succeed |
| `ManyBorrowersScenarioTest`, now `ManyGrants...` | It offers whole events | The old one fails at its check that any room is given. The heap's bound stays |
| `SurvivorsScenarioTest`, `SalvageScenarioTest`, `LossesTest`, `NodeCommandsTest`, `LackingPayloadsTest` | A salvage succeeds at once, and has no second choice | The same faults, and the same payloads must survive |
| `LastReserveScenarioTest`; the other cases that demanded `SPACE` | They set `--full-after`, or give the command | Stricter: most now say how every event must end. Those with large events use only 48 |
| `HeldBackScenarioTest`, `LoanLimitTest`, `SupplyHistoryTest`, `FrontsTest`, `WaitsTest` | Deleted | Their rules are gone. `--full-after` no longer spares a readout that is catching up |
| `OwnTroubleTest` | Two cases of a deleted refusal became one. A silent holder sends more | A resent batch must still count once. A bare header no longer holds room |
| `SalvageScenarioTest`'s two maps | The other history's runs come back | A new rule. They must be marked as restored, and the rest of the map must be the salvaged one |
| Tests of timeouts; `OrderScenarioTest` | One more tick; a pause between the fragments | A timeout now needs a commit. Without the pause, the wait would hide a late put-back |
| Scripted gateways, ports, versions, names | They follow the protocol | No demand is dropped |

### The reviewer's own changes

These are the restorations above, and one replaced test. `RetryWindowTest.lackOfMemoryHoldsBack...` was wrong under the new rule: its event was refused twice, and so rightly granted room in the reserve.
It now resends until that is used up too, after 722 events in place of 681. The cap of 1,400 stays. It repeats the first delete 0.5 s before the window ends, which is later than before.

### The second check

Another model, which wrote none of them, checked those changes and every later one through 0ea1f0c6. It planted six bugs, and each failed its test.
Its own five changes, in the first table, had [a third check](#the-third-check).

| Test | Weakness | Now |
|---|---|---|
| The benchmark's checker | Two more histories of a vanished event passed. A former holder's delete stood in for a later filter that had released it. If in doubt, it also began the retry window | One rule replaces the first reviewer's: a delete that a later claim followed did nothing. Both are violations |
| `FullAfterScenarioTest` | The restored case of kept events had no archiver at work, and none had a trigger that obeys the signal | Both are back, and pass. Each fills anew for the plain timeout: the first one's old buffer fell to 84% by itself, and the second took 50 s to fill, so that its events were due at once |
| C++'s `writer_test`, two refusals | Either `put` or `close` could throw. The old race was real, but `close` could now go untested | The reply waits until `put` has returned, and `close` must throw |
| `SalvageScenarioTest.theMapOfTheHistoryThatIsSalvagedIsKept` | Right for the new rule, but one of eight runs had to be restored, and any other might be | Exactly those eight |
| `SalvageScenarioTest.salvagedControllerKeepsItsRuns...` | A new run now waits for stopped groups, so it salvaged them. None returned unsalvaged, to be drained | It does both, and passes |

| Test | Change | Verdict |
|---|---|---|
| `RetryWindowTest` | It uses up the reserve | Stricter: it fails with a window of 14 s in place of 15 |
| `MajorityRule` | A dump excuses only earlier puts | Stricter. It catches a survivor that trusts a lone heir's word |
| The other restored cases, and `CLOG` | See above | They demand what the old ones did, where the rule remains. After a restart, only young events must be spared |
| `AnchoredFileTest`'s overwrite | The timer must notice, not a sync | **Looser, and left so:** puts may get `SAVED` for a second. The old test was wrong too, as it left only two blocks changed, which is damage. The new one fails without the sample of blocks, and `NodeTest` covers the timer |
| `ForgottenRunScenarioTest` | A number's reuse is refused, where two cases made it happen | Stricter: an exact ledger, and every fragment is read. **But no test now reaches `OTHER_RUN`,** by which the status names a number that was used twice |
| `OwnTroubleTest` | A silent holder sends 8 KiB | As strict. The old header is a case of its own, which passes, and the stall that is left is expected to fail |
| `PlantedBugTest`, a survivor that is dropped early | A second patch disables the survivor's own guard | As strict. The early drop alone no longer gives a copy up, but still fails the scenario, with `DAMAGED` |
| `LostPayloadScenarioTest.intactCopiesOnAHungDisk...` | The node restarts as its disk hangs | The old one was wrong: its read gets `OK`. The new one gets `DAMAGED` under the former rule |
| `PassingReadErrorScenarioTest.aSwapThatIsTakenBack...` | A cut keeps the swap open | As strict: it fails without `inSwap` in `mustStay` |
| The audit's `Operator` and long clog | Two runs in five have no timeout | Stricter, as timeouts excuse incomplete events. All four mixes of the two timeouts occur |
| `SurvivorsScenarioTest`, `RestartScenarioTest` | Shared with new cases | The same demands. The holder that was taken for replaced is looked at after 85 s, not 70 |
| `LibrariesTest` | Python's tests get 180 s for each file, not for all | A looser guard against hangs. All eight files run, and the 300 s for the whole stay |
| `ArchitectureTest`, `AccessTest`, `ModelReadouts` | `core` may use `inspect`; `EV.GAPS`; a late readout's last event lags | No fault tests. No cycle, and no demand is dropped |

### The third check

A third model, which wrote none of them, read those five changes and every later one through 1c802ab5. It ran nothing. None is weaker than what it replaced.

| Change | Verdict |
|---|---|
| The benchmark's checker | Stricter: fewer deletes begin the retry window or stand in for an archiver. A filter's `FINISHED` delete after a keep now counts as a finish, but its claim is still a violation |
| C++'s `writer_test` | Stricter: only `close` may throw |
| `FullAfterScenarioTest` | Two added cases, with the assertions of 0.9.1. The case of kept events is the same |
| `SalvageScenarioTest`, both | Stricter: exactly eight restored runs, and the former case stays beside the added one |
| `LateCopyScenarioTest`, `RoomGrantScenarioTest` | Only added cases. One expected failure became an ordinary test, with the same body |
| 1c802ab5, [a fix in the server](../bugs/rolled-back-copy-passes-for-a-late-one.md) | No harm to data was found: it only turns late copies into repair. But a repair gets less room, so in a full buffer a rebooted node may now stay short of copies for longer. The fix's own test has no full buffer |

That fix may also leave a gap. Its mark is only in memory, and a replay of the log doesn't set it. So a second, plain restart after the wait, but before the fetch or a checkpoint, seems to make the copy a late one again.

## From 0.10.0 to 0.11.0

A model that wrote none of them read every change to an existing test, checker rule, model and simulator fault from 54d1e503 through 57fedae2. It ran old tests on 7cf94849, and `FullAfterScenarioTest` on ab6cc662.

| Test | Change | The old test on the new code | Verdict |
|---|---|---|---|
| `SlowCollectionScenarioTest` | A backlog of 120 rounds for 8, and 480 segments for 100 | Every put is saved in time. But the slow node no longer runs out of room, which the test demanded | **Had dropped a true case; restored.** Both workloads run, and the long one must outrun the disk. The case of a full node has its old disks again. No regression was hidden |
| `MembershipScenarioTest`, a lagging preferred owner | A lag of 20 ms for 60. At 60 it must now stay without its group | Fails: the node is `DISTANT` | The rule was replaced on purpose. **But no group returned over such links any more; restored,** with 60 ms on every link |
| `SlowNodeScenarioTest.ofTwoLoans...` | Replaced by `aBorrowerPassesOn...` | In all 60 seeds the borrower ends with at most two groups. It fails because the race never occurs | The cap is gone on purpose. **It demands less:** a borrower that bears three groups may keep them until the lenders have rested |
| `aBorrowerPassesOn...` | A lag of 55 ms for 80 | Passes at 45 to 65, 75 and 80, and fails at 70 and 90. Those two pass without the limit on a successor's round trip | 80 was wrong: its round trips lie on both sides of that limit, which 0.10.0 had too. Left at 55 |
| `OverloadModelTest` | 5,200 events/s for 4,800, and limits for every seed | Passes, even the case that was expected to fail: 2,251 finished a second or more | Stricter. It shows nothing of [real nodes](../decisions/overload-levels-off.md) |
| `AdmissionTest` | A shed range lapses after 5 s, not 3 | Not run | **Looser, by the new rule.** The test took its limit from the server's constant, and now has its own |
| `StoppedGroupsScenarioTest` | The refused put is of a begun event | Passes, before stand-ins became the default | As strict |
| `CopyDeadline` | 60 s for 70 | | Stricter. It found [a scrub that waits for ever](../bugs/busy-node-never-scrubs.md) |
| `Layout`, `Sickness`, `Trial`, `Cluster`, `TrialTest` | Three seeds in ten have 7 to 9 nodes. Starvation, false conditions and `HolderRule` are new | | No demand is dropped. **But 300 seeds now try about 210 small clusters,** and the older sicknesses are drawn less often |
| `SlowUplinkScenarioTest`, `RoomGrantScenarioTest` | Three expected failures must pass | | Stricter |
| `UnreachableOwnerScenarioTest` | No report may say unfit, for any reason | | Stricter |
| `FullAfterScenarioTest.alsoWhileGroupsOfOtherNodesFlow` | Only the small node's groups are clogged | Fails: no other group flows, as the small node no longer fills first | The same demands, in the state that they are about. That node now has one group, not three |
| `SeedCheckTest`, `ClaimTest`, `NativeXxh3FolderTest` | Fewer pings, and an expected failure must pass | | As strict, and stricter |
| `SimNode.noteTrust` | A rebooted node settles only once the controller has had an owner | Not run; [one seed failed it](../bugs/simulated-operator-overlooks-a-wait.md) | **Looser, within the promise** that a reboot beside a dead node takes a command. A plain restart is still no excuse |
| `RelayTest` | Both cases moved to `IoThreadsTest` | | As strict |
| `MaintenanceIT` | The refused order runs in the test's JVM | | As strict: the same timeout and exit code, and a fuller message |
| `PutRefusalTest`, `SchedulerTest`, `RunControlTest`, `ReadBuffersTest`, `HandshakeTest`, `SecuredClusterTest`, the Raft tests, `ArchitectureTest` | New fields, calls, packages, versions, widths and shares of a turn | | As exact as before |
| `FlowModel`, `LargeCluster`, `PlantedBugTest`, `StallScenarioTest`, the audit, the benchmark | Added cases, and a new reason for an expected failure | | As strict. No older workload changed |

The checker's own changes, those above and these two, had [a second check](#the-second-check-of-0110).

| Test | Change |
|---|---|
| `FailoverScenarioTest` | `itAlwaysIs` had become an ordinary test, but [passed by luck](../bugs/slow-failover-near-capacity.md), and then failed. It is expected to fail again, with more seeds. The test beside it demands 57 quick seeds of 60, where 0.10.0 demanded 3 of 14 |
| `UnfitCopiesScenarioTest` | A case demanded that a payload still have one copy 10 s after a holder's death. It now demands [a second within 3 s](../bugs/last-copy-waits-for-room.md) |

**The promises** are weaker than 0.10.0's in five places:

- A copy to or from an unfit node may wait for 45 s: a kept event's too, and a last one if that node has no room to spare.
- An overfull node makes no copies until it has room.
- Once two of three replicas have lost a ruling, two groups may each hold a part of its range.
- A closed run may answer `TOO_LATE` for `FINISHED` if a stand-in held some of it.
- A worker's crash may count as the first failure of an event that it had only claimed ahead.

**Seen, and left.** A node that restarts just as every link gets slower is `DISTANT` for under 2 s, and then rests without its groups.

### The second check of 0.11.0

Another model, which wrote none of them, checked the first checker's three commits and every later change through f181166a.

| Change | Verdict |
|---|---|
| 5fb4cf22, the restored cases | Stricter than just before. The short backlog has 0.10.0's workload and limits, but only the long one must outrun the disk |
| 53f8f063, `UnfitCopiesScenarioTest` | Stricter on data. That case and the three new ones fail without the commit's fixes, and pass with them |
| ab6cc662, `FailoverScenarioTest` | **Looser than just before, and left so:** three of 60 failovers may be slow, by any amount. All must save every put, and the expected failure keeps the full demand. Stricter than 0.10.0 |
| bbadfd9d, the overfull node of `RoomGrantScenarioTest` | As strict on overfull nodes. The old set-up missed that state by under 2 KB. Without 531dbbdc's rule for late copies, or without both its rules, `alsoAfterPutsThatCompleteNothing` fails. Without only its rule for spares, `alsoAfterSeveralSegmentsOfThem` fails after the pause. The one-by-one case fails if overfull nodes are asked for room. **But the old workload meets a stall, which no test now does:** see below |
| e0965f04, `StarvedNodeScenarioTest` | Stricter by three timings. The old one stays, and fails without the fix |
| 0b508887, a planted bug's seed | As strict: the bug and the demand are the same. Not run |
| a76ef6c5, `aFragmentThatWasSentOnceIsNoOffer` | As strict: the same demands, on a fuller buffer. It passes; its planted bug was not run |
| f181166a, `Cluster.audit` | **Slightly looser, and left so:** a rebooted node's excuse lasts until the controller's owner serves, not just until one is elected. It no longer asks paused nodes for reports. Not run |

**The stall.** A node that is left 1.05, 1.1 or 1.2 segments is not overfull, and [stops a readout that puts one by one](../bugs/one-by-one-readout-stops-a-full-buffer.md): its event isn't built in 30 s.
With 0.9 or 1.5 it is built. All five give the same results at 531dbbdc. A case with 1.1 that is expected to fail has yet to be added.

**A third check,** by a model, was of f21bd045. `IoThreadsTest` had failed once, as it sent a frame before its stall had begun. With that order forced, the old test fails ten times of ten, and the new one passes. Its assertions are unchanged.

## From 0.11.0 to 0.12.0

A model that wrote none of them read every change to an existing test, checker rule and workload from 3344356d through 01a46213. It ran only `SlowNodeScenarioTest`, and found no bug that a change still hides.

| Test | Change | Verdict |
|---|---|---|
| The simulator's excuse for `SPACE` | A run's share at 85% counts, as a node at 85% does | The old rule was wrong for shares. **The first replacement, 1522e930, excused any run with a share, and [hid a bug](../bugs/share-gives-events-up-early.md).** The present one is as strict as that for nodes. Both believe the node's own figure, never expire, and check no times |
| `HeadStartRule` | It skips claims during a hold, and runs with `--claim-after` | The old rule was wrong: such events are not on offer. **Looser than it need be:** it skips them after the delay too, which is left to one scenario. It checks only first claims, and not starvation |
| `Checker.requireMayHaveEnded` | A span may end an archiver's claim that lacks its stream | Looser, as `LEASE` now is |
| The other rules on deletes, reads and `FULL` | They allow for spans, partial keeps and passes | As strict for a run without those |
| The audit's `KeepRules` | A span's stream is demanded only if it was ordered before the event's first file was shipped | The old rule was wrong for events that had gone. **Looser than `SPAN`** between that file and the archiver's delete, which the audit doesn't see |
| `Operator` | In the wind-down it resumes a run whose hold is in doubt | The old one held a run for ever beside a lost group. But no seed now demands that every hold be acknowledged |
| `Run`, `Workload`, `Trial` | Seeds draw the farm's features | No demand is dropped. But every seed is a new history, and few runs use no feature |
| `FullBufferDrain` | With shares, readouts leave 50 ms between puts | The old case is unchanged. The pause spares the new one the overshoot that `SHARE` admits |
| `SlowNodeScenarioTest`, the minute's rest | 40 s more of trouble | The old one fails, as the rule was replaced on purpose. Brief trouble has a new case |
| `aBorrowerPassesOn...` | 10 s more of trouble | Right: otherwise the rest ends within the test. Both forms pass with lags of 50, 55, 60 and 65 ms. **Both fail at 45, which passed in 0.11.0:** in the new form the borrower keeps all three groups. That is untraced |
| `LibrariesTest`'s rehearsal | `TutorialIT` replaces it | Stricter, with real processes and a dead node. But no readout is now killed while its trigger is paused |
| `Nonsense` | A record that is refused is replaced by one of 20 accepted ones | The time limit stays. The fuzzers see fewer different values of such records |
| `SecuredClusterTest`, `AccessTest` | Workers may count a run's and a block's events | Looser, as the role is |
| `PlantedBugTest`, `CrowdedLinkScenarioTest`, `AdminDeadlineTest`, `RoomGrantScenarioTest`; names, fields and versions elsewhere | They follow the code, or add cases | As strict |
| `AfterSalvageScenarioTest`, `LostBesideAHungDiskScenarioTest`, `ServerIT` | Four expected failures must pass | Stricter |
| The benchmark's `Payloads` | Words rise by a step | Every byte is still checked. The load costs less, so it favours the newer version if each runs its own benchmark |

**The promises.** `LEASE` is weaker, by spans, and `DURABLE` and `READ` by partial keeps. The page says so.
Its shorter form had lost five clauses, and four promises ignored stages, holds or back-offs. 8a98a82c mends those.

**The twelve scripts** for the bugs of 0.9.1 that were found at sites and under stress all exit 0 on 8384b28d, in one run each.

**Four later changes** were read by another model that wrote none of them. It ran nothing, and found no bug that they hide.

| Test | Change | Verdict |
|---|---|---|
| `ManyLeaveOutsScenarioTest`, 6e20d35f | A begun event's fragments may get `FULL` | The old one was wrong: puts that complete nothing never get the last reserve. Looser only while a node reports that shortage, and stricter about claims and resends. The new case doesn't test the last reserve |
| `EventHistory`, 67f66d6a, seed 41000484 | An archiver's last claim before a span counts as no failure | The old rule was wrong, as a span gives that claim back. As strict, except that this one claim is excused even if it was released or ran out |
| `StallScenarioTest`, 21218544 | Three choices of slowed nodes, as the first passed with 847 ms | One choice was too few. Stricter, with the same limit and load, and the bug stays open. As an expected failure, it wouldn't notice if the first got slower again |
| `FullBufferDrain`, 5bf0cfcf, seed 42000646 | A `FULL` signal is read again after 5 s | The old rule was wrong: for 3 s, `FillWarning` takes any growth to be as steep as under its last warning. That fits the seed, but wasn't traced. Shares that fill a node still fail. **Looser:** it also excuses a brief `FULL` that their own growth raises. Waiting before the runs open would not |

## Since 0.12.0

A model that wrote none of these changes read them, and ran none. No rule about lost data or wrong answers is looser.

| Test | Change | Verdict |
|---|---|---|
| `ProgressUnderLoad`, 6f1f2be8 | While a node lags, holds and resumes get a deadline of 5 s | The old one was wrong: no promise fits an order's round trips into 300 ms. The demands on events are as strict. No seed now tries a resume with a short deadline during that lag |
| `Trial.finishWhatIsLeft`, 6f1f2be8 | With one replica, a held run is excused if the controller's majority is wiped | The old one was wrong, as `PROGRESS` excepts holds. **Looser than it need be:** it excuses all the run's events, though the hold may be of one stage, or never have arrived |
| `StandInEdgesScenarioTest`, 65a801e4 | An expected failure must pass, with more assertions | Stricter |
| `RestartSafetyTest`, d1670632 | It gives a stale status, and then checks each node's copy | Stricter |
| `FullBufferDrain`, a1f7836e | It waits 5 s at most for a clear signal before the runs open, and not afterwards | Stricter |
| `RoomGrantScenarioTest`'s set-up, 8badaa03 | It waits up to 80 s for a grant to lapse, not a fixed 25 s | The assertions are as strict. **But this lengthens a wait after two cases failed.** The lapse took about 27 s before the change and 57 s after. A further doubling of its period fits that, but wasn't traced. No promise bounds it |
| `norDoesOneThatIsNotQuiteOverfull`, 8badaa03 | Three sizes, as the first now passes | Right, as the bug stays open. As an expected failure, it wouldn't notice if the first size stalled again |
| `FullSurvivorsScenarioTest`, 8badaa03 | The node is away for 70 s more | The old set-up no longer reached its premise. As strict, with more lacking fragments. They are now a repair's, so it no longer covers late copies |
| `claimsDoNotPileUpOnASlowLink`, 70505706 | Two tests replace it, and `ClaimPacerTest` went with its class | The old link lay where the remaining estimate can't see it. The limit is the same, and a least rate is new. **Looser:** the replacement has no real archiver on its slow link |
| The simulator's checker and disks, 722e37ef | Cheaper code | As strict |
| `FullBufferDrain`, seed 51002110 | Before the runs open, the signal must stay down for 3 s | The first wait was too short for a warning that is remembered so long. The limit of 5 s and the demand on shares stay, so it is still stricter than in 0.12.0 |
| `HandshakeTest`, `FalseConditions` | They follow the messages | As strict |

Another model, which wrote none of them, read the later changes and 6f1f2be8. It replayed one seed, and found no bug that they hide.

| Test | Change | Verdict |
|---|---|---|
| `ProgressUnderLoad` and `Trial`, 6f1f2be8 | As above | Both verdicts stand, with what they call looser. The excuse needs the controller's disks to be gone, so a controller that is merely stuck still fails |
| `FullBufferDrain`, 0c8bd61a | The signal must stay down for 3 s | The old wait was wrong, as `FillWarning` remembers a slope so long. As strict. The next row replaces it |
| `FullBufferDrain`, 152f4367 | It waits 20 s before runs with shares open | The old one was wrong: deleted events take room for 15 s, and a share reserves nothing. Seed 52001520 fits that: the fill is 95% for 5 s after the last delete, and 19% after 12 s. The demand on shares is the same. **But this lengthens a wait after seeds failed, and is looser than it need be:** from a fill of 50% on, the signal has 20 s to fall, not 5, though it should fall under 85%. It is judged at two moments at most, so it may rise between them. Shares no longer open in an index that deleted events crowd. Demanding a clear signal whenever the fill has been under 85% for 5 s would mend the first two. *Since this reading, the 50% is 85%. The other two points stand* |
| The libraries' audit, `EventRules` | An event whose delete a span overruled may keep its last pass's result | The old rule was wrong: no promise clears that result. It was never committed, so only the new one was read. **That is looser than it need be:** it also accepts no result, so it wouldn't notice if a span dropped a pass's. Nor would the simulator, and no promise covers it. A keep's result must still be exact |
| The script that kills servers of two nodes | It kills their nodes too, and checks their ports | The old one was wrong, and [its passes show nothing about dead nodes](audit.md). Stricter |

## In 0.14.0

The verdicts are by the testers of the fixes, models that didn't write the changes. They read them, and ran none.

| Test | Change | Verdict |
|---|---|---|
| `HeadStartRule` | It judges no claim once a node, or the run's share, has shown 85% | **Looser than [the open bug](../bugs/head-start-yields-without-room-for-results.md) needs.** It should excuse only runs with results, and only while the fill is high |
| `ReplayTest`, `VolumesTest`, `BlockTalliesTest` | They demanded replaced rules | As strict or stricter, but `ReplayTest`'s reworded assertions no longer check a count |
| `ClaimTest`, `LateOrdersTest`, `AccessTest`, `SecuredClusterTest` | Likewise | As strict |
| `ConnectionTest` | Its oversized command is 256 KiB larger | Justified, but looser: about 240 KiB over the limit now pass |
| `PlannerTest`, `DataFolderTest`, `BlameTest`, `alerts-test.yml`, `NodeEndpointTest`, `StoredEventsTest`, `SetAsideScenarioTest` | They demanded replaced rules | As strict or stricter |
| `NodeNamesTest` | A case moved to `PlannerTest` | Justified, but that demands [an open bug's](../bugs/undone-node-is-never-missed.md) behaviour |
| `ConditionHistoryTest` | The model holds an election when the majority returns | Slightly weaker: no case is left without one |
| `SalvageScenarioTest.spareSaysWhatItLacks...` | It releases nodes 70 s after their return | The same assertions, but the need for 70 s is unexplained |
| `ResultScenarioTest`, `ActiveRunsTest` | Deletes are sent together; another query is called | Checked for 0.16.0: both justified, and as strict. Run again, the first one's old form fails on its own deletes, which take 50 ms each, and together outlast their lease of 1 s. The other's old query is gone, and the new one is what a tick now calls |
| `WorkerScenariosTest.aKeepGoesThrough...` | A keep must succeed while the gateway has no memory, where it had to wait | Checked for 0.16.0. Right for the new rule, **but it had dropped a true case; restored:** a keep that finds the reserve taken too must wait, and cost no lease. It passes |
| `StuckRunsScenarioTest` | Two cases began to fail, and are now expected to | Checked for 0.16.0, by reading: stricter. The same cases ran on ten seeds for one, and showed [a bug](../bugs/two-stuck-runs-stop-a-third.md) that was then fixed |
| `LostPayloadScenarioTest`, `DumpTest`, `RaftGroupTest`, `LateCopyScenarioTest`, `SuccessorScenarioTest`, `StandInEdgesScenarioTest`, `RestartSafetyTest`, `StoredLateCopiesTest`, `SickNodeScenarioTest`, `MachineSnapshotScenarioTest` | They demanded replaced rules, or their set-up held by luck | As strict |
| `RestartScenarioTest` | The damage to a witness spares its manifest | **Weaker.** The old fault empties the disk, and [that bug's test](../bugs/damaged-manifest-hides-a-disk.md) covers only the dump |
| `FullBufferDrain` | It waits for as long as puts are saved | Justified, but looser: the wait has no bound as a whole |
| `YoungGroupScenarioTest` | The late founder's disk is stalled, so that it stays empty | Checked for 0.16.0, by reading: as strict. It builds the state that it had met by luck, and keeps every assertion |

## In 0.15.0

The verdicts are by the testers of the fixes, models that didn't write the changes. They read them, and ran few.

| Test | Change | Verdict |
|---|---|---|
| `HeadStartRule`, `RestartScenarioTest` | 0.14.0 had weakened them | Restored. The first is that of 0.13.0 again |
| `StuckRunsScenarioTest` | Its two expected failures pass, with the same ten seeds | Justified |
| `SalvageScenarioTest`, `SetAsideScenarioTest`, `ForgottenRunScenarioTest`, `SurvivorsScenarioTest`, `SalvageAccountScenarioTest`, `RecoveryIT` | Absent nodes are shut out, so their payloads are demanded from dumps. The controller is salvaged first | Justified. One case had lost its assertions on the salvages' answers, and has them again. Part of the changes for an heir's puts was not read |
| `LostPayloadScenarioTest` | It fills until five refusals in a row, not one | Justified |
| `AppendOrderRule`, `FollowerChoiceTest`, `WrongRecordScenarioTest`, `RecoveryTest`, `RescueScenarioTest`, `ReaderTest` | Digests, roll calls and a second manifest | As strict or stricter |
| `StandInScenarioTest.hashedNumbersAreSoonAllRuled` | Removed, as demanding a replaced rule | **Not justified:** it guarded against a collapse that the change brought. Restored |
| `SingleHolderScenarioTest`, `SignalsLeadScenarioTest`, `BlockTalliesTest` | They demanded replaced rules | Justified |
| `SpanMergerTest`, `OverfullMovesScenarioTest` | The expected failures of bugs 16 and 11 became tests of what their limits state | Both proofs hold |
| `HeldLocksTest`, `ConnectionTest`, `NewClusterTest`, `OwnTroubleTest`, `PlannerTest` | They demanded replaced rules | As strict |
| `UnclosedWritersTest` | It no longer demanded an empty list while the gateway was down | Was weaker. It does again, for a short restart |
| `OpenStatusBugsTest`, now `DoubtfulBlameTest` | A slow resender's advice may name a leave-out, for the case that it has died | Justified |
| `QuarantineDoubtTest` | Its expected failures became tests of the limit's two sides | Weaker, but the proof holds |
| `RoomOfRecordsTest` | It checks the charge for pages, and no longer that for failures | Was weaker. `IndexHeapTest` now measures both |
| `OperatorOnCall` | It empties a disk that has lost both manifests, without which seed 65 failed | Demands less, but narrowly; justified. It skips the dump that the manual asks for |
| `FullHeirScenarioTest` | The heir fetches nothing until its puts are saved | Justified, with the same final demands. It no longer covers puts that compete with the fetching |
| `RandomSalvageScenarioTest` | It grows the cluster, salvages twice and puts afterwards | Stricter |
| `StandInScenarioTest`'s scattered rulings | Random rounds, and a tighter bound | Justified |
| `StoppedPartnerScenarioTest`'s hundred hashed numbers | It pauses for 2 s after each 20 puts | Weaker. The lost case is [an open bug](../bugs/hashed-numbers-wear-out-stand-ins.md) |
| `OverloadModelTest` | One seed of eight began to fail, and is now expected to | The test is right, and shows [an open bug](../bugs/overload-sometimes-finishes-less.md). At the checker's demand, that seed still has a floor |
| `LostPayloadScenarioTest.aVoterWhoseReadsHang...` | The rot comes while the holders are down, as they had mended each other from their caches | The test was wrong, and its assertions stay. It no longer covers reads that begin to hang in a running voter |
| `StoppedBufferScenarioTest.eventsThatEachLackMore...` | Its farm took one group's events in each round of 8 s, which came to 25.5 s against a limit of 25 | Probably wrong. A first change claimed before the clock started, and was weaker. The farm now claims until empty within each timed round, as the checker asked. **Checked for 0.16.0: not justified.** Run again, the old form has rounds of 1.5 s, its farm has nothing left to claim, and the buffer stands still for over 100 s. The change hid [a bug](../bugs/event-that-outgrows-the-last-reserve.md), which `OutgrownReserveScenarioTest` now shows |

## In 0.16.0

The verdicts are by models that didn't write the changes. The first rows are by the testers of the fixes.

| Test | Verdict |
|---|---|
| `LostPayloadScenarioTest`, `YoungGroupScenarioTest` in eea9cc3e, `RecoveryTest`, `StoredRulingsTest` | Justified, and as strict |
| `GuestsTest`, `StandInsTest`, `SlowUplinkScenarioTest`, `StuckRunsScenarioTest`, `LargeResultsScenarioTest`, `TokenRulesTest`, the monitor's `ModelCluster`, `NextLoopTest`, `ManifestTest` | As strict |
| `CutLinkScenarioTest`, `OverloadModelTest`, `ShareScenarioTest` | Stricter |
| `ClockStepScenarioTest`, which replaces `ClockStepTest` | Stricter, but for 13 s of slack |

Another model read the other changes that removed a line of a test, through 50d1fd1c. It ran none of them.

| Test | Change | Verdict |
|---|---|---|
| `YoungGroupScenarioTest`, 50d1fd1c | The half-dead witness restarts before the late voter returns | Justified: an owner that has resigned now concedes its tail, so the old set-up missed the case. Every assertion stays, and they prove that the case is met. The old set-up's unaided recovery is not asserted here |
| `LostPayloadScenarioTest.aVoterWhoseLastWord...` | Larger events push the value out of the cache, and it waits 20 s, not 30 | Justified, with the same assertions. It still depends on the times of the scrub's passes |
| `BatchWriterTest`, `ForgottenRulingScenarioTest`, `UnreachableOwnerScenarioTest`, `StoppedPartnerScenarioTest`, `SignalsLeadScenarioTest`, `WholeOutageScenarioTest` | Expected failures must pass | Stricter, with the same faults |
| `ReturnScenarioTest`, `LateCopyRoomScenarioTest`, `ActiveRunsTest`, `StoredDataTest` | Added assertions or cases | Stricter |
| `AdminDeadlineTest`, `RemoteLoopTest`, `BlameTest`, `DiagnosisTest`, `HandshakeTest`, `FillWarningTest`, `NodeLivenessTest`, `SimNode`, `JudgedSlot` | New arguments and versions | As strict |

That model's [own changes](loosened-tests.md) restore limits and tighten rules. **Nobody has checked them.**

## In 0.17.0

A model that didn't write these changes read them against 9de33592. [Other changes](changed-fault-tests-0.17.md) had another reader. It ran only `TwoHistoriesScenarioTest` and `ReturningFullScenarioTest`.

| Test | Change | Verdict |
|---|---|---|
| `TwoHistoriesScenarioTest`'s older cases | The echo is zeroed | As strict: the same faults and assertions, without a defence that they never had. Only one of them also runs with the echo |
| `theHolderNeverLearntOfItsLastCommit` | It demands a put that can be dumped, not two histories | Demands less, with need: [no replica can tell](../decisions/dropped-puts.md#the-problem) that case from a failover. The old form was expected to fail. The new one passes, with exact counts and the value. One of its four cases accepts no warning |
| `OperatorOnCall` | It empties a disk without superblocks, where it threw | As strict towards the product. The throw was the operator's own, and the other conditions for emptying stay |
| `ReturningFullScenarioTest` | 300 to 800 events are 230 to 613 | As strict. An event of 40 fragments takes 1,368 bytes of index, not 1,048, so each case is within one event of its old size. The same disk does hold 23% fewer such events |
| `SpaceScenarioTest.anOverfullReplica...` | 330 and 350 events are 243 and 258 | As strict. It puts in tens, so 250 and 260, at 3,048 bytes for 2,248. That is 3% and 1% more index |
| `NodeTest.aMalformedFrameCostsOnlyItsLink` | It spoils frames over 200 bytes, not 100 | As strict. The same put is cut at the same byte, and the small one must still be saved |
| `HandshakeTest`'s two cases of versions, now in `ReleasesTest` | Levels replace versions | As strict or stricter for the refusal, whose whole text is checked at both ends. Clients and nodes no longer have versions of their own, and 0.16.0's greetings are tried for both. The old case had an unreadable introduction, which is rightly gone: a later release must now keep its beginning |
| `PreflightTest` | Two of 200 nodes may be dead | The tool's rule changed, and both sides of the new bound are checked. Which node counts as dead is now checked only by `FarmIT` |
| `FarmIT`'s workload | `readout_memory_ms` is 5,000, not 2,000 | As strict for the older cases, of which none asserts a lossless run. The new case of steps does, and 5 s is the audit's limit for a kill |

That model then changed two cases of `TwoHistoriesScenarioTest` itself, with [the fix](../bugs/fork-outlasts-its-evidence.md). **Nobody has checked these.** A return is now recorded before the put, so no later roll call tells the holder's disk of the commit within 60 ms.

- `theHolderCrashedBeforeItsReturnWasRecorded` is `theHolderCrashedJustAfterItsReturn`. A second put tells of the commit, and the assertions stay. It no longer reaches the comparison of events, which now has only a unit test.
- `andItsEventHasLongFinishedWithAnotherValue` demanded two histories after 60 ms. It now demands that after 1 s, and a put that can be dumped after 0 and 60 ms. Those two failed before the fix.
