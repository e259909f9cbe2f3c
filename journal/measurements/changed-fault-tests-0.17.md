# Fault tests that changed for 0.17.0

A fault test may be replaced only with one as strict, unless the design now demands other behaviour. A model that wrote none of the changes read each one's difference from 9de33592.
It ran the old form where the reason for a change was in doubt. The tests that it added or restored have had no second reader.

## Weaker without need, and mended

| Test | What had changed | Now |
|---|---|---|
| `RaftGroupTest.aReplicaSaysNothingUntilItsNewStateIsDurable` | It allowed an `Ack`, where it had allowed nothing. So it would have passed a replica that confirms a state which it has not saved | The old assertion passes, and is back |
| `AdmissionTest`, a readout that is ahead | It went with `runsAhead`, and no test named the horizon that replaces that | `aBusyNodeTellsAReadoutThatIsAheadToWaitForTheOthers`, and `PutCreditTest.aBatchWaitsUntilItIsAsOldAsTheNodesHorizon`. Each fails without its side of the horizon |
| `AdmissionTest.aShortRushOfLatePutsShedsNothing` | One late put had taken the place of its rush of 500 ms | Both are there |
| `WorkerQueueTest` | It didn't check that a node with time to spare serves oldest first, on which the checker now relies | `aNodeWithRoomServesOldestFirstWhileItHasTimeToSpare`, which fails without that rule |
| `StandInsTest`, a silent home | The home now says that it is stuck, since no timer gives credit back. A frozen one can't say so | That stays. `aNewRangeLeavesAFrozenHomeThatCannotSayThatItIsStuck` has the old limit of 1.2 s |
| `SlowNodeScenarioTest.aSlowProcessorIsNoReasonToHandOver` | It watched for 8 s, not 24 | 24 s |
| `StarvedNodeScenarioTest.soTheyDoInASmallCluster` | Its limit was 1 s, where the test that it continues had 0.5 s | 0.5 s. It is expected to fail either way |

## Weaker, with an open bug

| Test | What changed |
|---|---|
| `OverloadModelTest.everySeedFinishesWholeEventsAtNearlyTheCapacity` | It has its old seeds and limits, but is expected to fail: [a real step back](../bugs/full-buffer-in-an-overload-finishes-less.md) once the buffer is full. Its two loads are now one test, so a gain in only one won't show. The new test with room asks for more whole events, on three seeds of the six for twice the load. It doesn't ask that they finish, as workers now yield for as long as there is room |
| `StarvedNodeScenarioTest`, a fit node with a narrow link | Loans kept puts under 0.5 s on six nodes. That case is now [expected to fail](../bugs/small-cluster-waits-for-a-slow-node.md), in one phase of its four. The passing one has nine nodes with stand-ins, and allows 1 s |

## Weaker, as the design demands

| Test | What changed, and why |
|---|---|
| `Checker.claimOfAnyRun` | It excuses a claim if a node has meanwhile passed over its backlog, as [the ladder](../../docs/flow-control.md#the-ladder) allows. That is wider than the rule: any node's pass excuses it, and the checker takes the node's word that it had no time to spare. Nor does it check that the oldest go once a second. Counting passes by node would narrow it |
| `HeadStartRule` | Once a seed has upset a clock, it doesn't bound the growth of an age across a change of owner. [Outages now count by the date](../decisions/log-time.md#outages-in-an-events-turn), so it can't. Otherwise it is stricter, since ages include outages |
| `WorkerQueueTest` | The tests of the workers' debt went with it, as no put may be refused so that workers go on. What is left for them is a call a second, and no yielding in a full buffer. The other cases saturate the node with five times the wait |
| `AdmissionTest`, shedding | It is asked for by a list of held batches, and needs a saturated node too. The same events are shed, and a second readout must get the same answer |
| `OverloadDetectorTest` | The detector no longer sheds, so those assertions went. `AdmissionTest` has the new conditions. The busy signal's limits are the same |
| `PutOutageTest`, `PutCreditTest`, a stuck group | The node must say that a group is stuck, since no timer may give credit back. The limits are the same, and the fake node says so after the real one's 0.5 s |
| `StarvedNodeScenarioTest`, handovers | Groups leave within 2 to 2.5 s, not 0.3 to 1, and not at all in an idle cluster: [only seconds of unfitness move one](../decisions/ownership-stays-put.md). It now also demands puts under 0.3 s in that wait, and the groups' return in 3 s, not 100 |
| `SlowNodeScenarioTest`, rests and borrowers | Those cases went with loans. A recovered node gets its group in 5 s, not 250, and relieves another in 10 s, not 90 |

## As strict, or stricter

| Test | What changed |
|---|---|
| `PutCreditTest`, the rest | One put fewer may be sent within the credit, and there are new cases |
| `PutRefusalTest` | A constant's name, and new cases |
| `RaftGroupTest`, the rest | One case syncs its new term before it is asked for a pre-vote. A new case covers the time before that sync |
| `ReturnScenarioTest`, `DeposedHeirScenarioTest`, `ForgottenRunScenarioTest`, `SalvageScenarioTest` | Those that need nodes outside the controller have three zones, so that it still has three voters. The assertions are the same, and `salvagedControllerKeepsItsRunsAndOpensNewOnes` now salvages one of five |
| `ForgottenRunScenarioTest`, a group that stops; `StoppedGroupScenariosTest` | They kill two members of a given group, which five voters always outlast. The first used to kill every node outside the controller. The assertions are the same |
| `HalfCutControllerScenarioTest` | Three cut links on five nodes became three on six, and so cut off two voters, not one. The old case was run: its owner now lacks a majority, and loses the role. It is then replaced, like any node that reaches only one neighbour |
| `MembershipScenarioTest` | The controller grows at the fifth zone, not the seventh. The learner's case withholds a payload from the spare, as commits would otherwise not wait, and its puts must end in 0.5 s, not 2 |
| `HostKeysTest` | A case about issuers was expected to fail. `AccessTest.redisCliTakesOnlyTheKeyOfTheHostWhoseFileItTrusts` tries the real program instead |
| `test_ending.py` | A case that was expected to fail went, as [its bug](../bugs/odd-endings-of-python-lose-the-buffer.md) became a limit. That lowers the aim, but no passing check went. `test_unclosed.py` demands that the same ending is reported |
| `VolumesTest` | Its tables have the form of `mountinfo`. The old cases keep their assertions, and new ones that bind a folder [mark it](../decisions/absent-volumes.md#a-marker-in-place-of-the-path). Four cases of the rule about paths went with it. `aBoundFolderNoLongerDoesOnceAWholeVolumeWasInItsPlace` had no successor, and a second reader brought it back |
| `RecoveryIT.aRollingRestart...`, `LiveStagesTest.aHeldRun...`, `Shell` | They [no longer fail when the machine stalls](frozen-tests.md). A second reader gave the first its bound of 5 s back. The others still catch any fault that repeats, but not a passing false report of overload, nor a command that holds itself up once |
| `Scenario.worker` | It is an operator, as it both filters and archives. Beside its rights, that changes only the priority of its handshakes. The seeds' clients have their real roles |
| `DrainCommandTest`, `NodeCommandsTest` | A drain fails beside any silent disk, which includes the removed case of one after a salvage. A test that was expected to fail now passes |
| `BurstTest.onePutBegins...`, `RetryWindowTest` | The rest of a put now [waits at the node](../decisions/shedding.md). The first expects `FULL` where it had `AGAIN`, for the same events. The second ticks its own clock while it waits |
| `FullBufferDrain` | It also stops waiting once the load is done, as a readout may end by skipping events |
| `AdmissionTest` and `PutCreditTest`, on shedding | They are rewritten for what a node is owed. The two cases of the horizon went with it. A list's answer no longer stands for a comparison, so one assertion of that went |
| `OverloadScenarioTest` | It is new. Its share of whole events was lowered from 97 to 88% when [the node began to hold back later](../decisions/shedding.md#what-machines-showed) |
| `OverloadScenarioTest`, `FlowRules` | Both are weaker. Any doubt used to fail a shape, which [happens by chance](../bugs/onset-of-an-overload-splits-events.md). Now under 1% of the puts may end so, except with a slow farm. `leavesNoPutInDoubt` demands none and is expected to fail, in place of two shapes that now must pass. The dense, far-apart and lagging shapes need 80% in whole events, not 88, as three of their fifteen runs were below that |

## A second reading of the put path's tests

Another model, which wrote none of them, read their difference from 6a3173a6.

| Test | Verdict |
|---|---|
| `RetryWindowTest` | Weaker, and mended. It had come to resend after any reply that wasn't an answer, where that used to fail it |
| `AdmissionTest`, a begun event | Weaker, and mended. A list said that its rest was taken, but no put showed that it is saved |
| `AdmissionTest`, a short rush and a lone late readout | As strict as before, but their node was never saturated, so it would have shed nothing under any rule. Both are now tried on a saturated one |
| `AdmissionTest`, the rest | As the design demands. "The next range is saved" went with shedding by ranges. The light load that is spared is now another run's, not another client's |
| `ProspectTest` | As the design demands: a slower home loses a share of its ranges, not all. The other cases are exact, over 100 ranges |
| `AssessorTest`, `KernelProcessorsTest` | As strict. One figure replaces two, with the same limits. The case of background jobs, which was expected to fail, went; `aProgramThatGivesWayTakesNothing` has its premise |
| `BurstTest`, `PutCreditTest`, `FullBufferDrain` | As strict. A drain is done only once no readout holds anything |
| `OverloadModelTest` | As strict. Its model's calm load is lower only for slower nodes than these cases have |
| `SignalsLeadScenarioTest`, `SilentReadoutScenarioTest` | Stricter: one has a new case, and one that was expected to fail must now pass. `StuckPutsScenarioTest` has not changed |
| `Checker.claimOfAnyRun`, `HeadStartRule` | Stricter than above: only a pass in the claim's own group excuses it. The checker still takes the node's word that it had no time to spare |

## A third reading

A further model, which wrote none of them, read the changes that the second readers had made, and those of `OverloadScenarioTest`. It ran none of their old forms, and changed no test.

| Test | Verdict |
|---|---|
| `OverloadScenarioTest` | Weaker, both times after a failure. Whole events fell from 97% to 88 and 80, and doubt rose from none to 1%, which is four times the most that was seen. The product doesn't meet the old limits: [that is an open bug](../bugs/onset-of-an-overload-splits-events.md), and two cases that are expected to fail hold its aims. Hashed numbers and lagging readouts are checked again, where they had been expected to fail |
| `RecoveryIT.aRollingRestart...`, `Load` | Stricter in that each put must be saved while the node is down, and as strict on a put's time. **Weaker in two ways.** The busy signal and shedding go by a put's deadline, so with the patient one a restart can no longer be seen to start them. And a claim or delete may now take far longer than 5 s |
| `AdmissionTest` | Stricter: it only gained checks, and a saturated node where a case had none |
| `RetryWindowTest` | As strict on every answer. A put that is never answered now hangs it, where it used to fail at once |
| `VolumesTest` | As strict. `filesThatWentBeneathAVolumeAreNoMarker` now writes the older form of the list, since the new one is refused before any marker is sought. The case that came back covers that refusal |

## After states in slices, endings and comparisons

[A fifth reading](#a-fifth-reading) covers these.

| Test | What was wrong | Now |
|---|---|---|
| The simulator's comparison of replicas | It told clusters apart only for the controller's group. `FormedAnewScenarioTest` brings back a disk of a former cluster, whose key for fingerprints differs, and the new cluster came to reach the same index | As strict. Each replica is compared within its node's cluster |
| The seeds' operator | It could end one run twice at different events, and took the documented `INVALID` for a fault | As strict. It ends a run once, as it does a block, and otherwise closes it |
| `INSTALLING_A_STATE_WITHOUT_THE_OLD_PAYLOADS` | It cleared the old state in `receive`. Payloads are now adopted before that, so it planted no bug | The bug is planted in `Adoption`, and the same scenario catches it |
| `SHUTTING_THE_LAST_EVENT_OUT` | No seed below 161 caught it, and that one failed only through the operator's mistake above | Stricter. A scenario must catch it, with the right complaint |
| `ShareScenarioTest.aHeldStageFillsOnlyItsRunsShare` | It took the first `FULL` for final. But an owner's credit refuses a put while the gauge is at 99%, and the room of so small a disk varies by about an event. With its start shifted in 160 ways, one more event got in 18 times, and 15 times at 6eaff990. Two never did | Unchanged. A form that allows that event, `c1b942cd`, was weaker, and was taken back. So a change of timing can fail it again |
| `OverloadScenarioTest.ofWorkersRefusesNoPutWhileThereIsRoom` | It caught `REFUSING_PUTS_FOR_WORKERS` by chance, as three of six seeds do. A higher load is no help: at 1.2 times the capacity, sound nodes refuse puts too | Stricter. It runs six seeds, the old one first |
| `WAITING_ONE_SECOND_FOR_WITNESSES` | About one seed in a hundred catches it, so a change of timing costs a long search | A scenario must catch it, through the same checker |

## An heir that never begins

`CutShortSalvageScenarioTest` began to fail in its set-up: a payload was on all three disks, but no disk had the group's members any more. All had set their logs aside for an heir that was killed before it began, and the checker knew a salvage only by an heir's first entry.
It now also counts a group that has no log anywhere and awaits an heir. It then demands, as for any salvage, that no disk gives its copy up. The second salvage still has to keep the event.


## A fourth reading

A model that wrote none of them read each changed or removed assertion and set-up since 6eaff990. Of the old forms it ran only that of `BusyNodeCopiesScenarioTest`. What it added has had no second reader.

| Test | Verdict |
|---|---|
| `BusyNodeCopiesScenarioTest.putsThatAreAtRisk...` | Its load was raised by half, as quicker nodes no longer left the puts at risk. That is as strict, but the old load went untried. `soItDoesWhilePutsAreOnTheVergeOfRisk` has it again, with the same 50 s. It doesn't demand that the copy waits, which is right only while puts are at risk, though the old form passes at 40a8ef08 |
| `UpgradeIT` | Weaker, and mended. It used to kill each node and demand puts while that was down, and came to use only orderly restarts until the level had risen. A server is now killed among mixed releases too, and puts must go on after both kills. It still has far fewer kills than before |
| `OwnerWatchScenarioTest` | As the design demands: a client that knows no term may ask once more. Another case there always allowed that. The gaps are the same, and two further questions are needed |
| `DeadlineTimerTest` | As the design demands: the rest follows a sweep's time, not its tasks, so the sweep now takes 20 ms. The limits are the same |
| `SchedulerTest` | As the design demands: a link is told again only once its excuse has ended. A client counts silence from that end, so no gap opens. `SlowLinkTest` checks that side |
| `FarmIT` | As strict. The old cases run without the new pipeline, as they did before it existed, and one now checks its report too |
| `BoundsTest`, `TransportTest` | One budget replaces four bounds, and is set so that each case meets about the old one. Two cases now cover peers too, and closed links must hold nothing. No link has a bound of its own any more, so `aClientThatLeavesTooMuchUnreadIsCutOff` no longer shows a cut while the node has memory to spare |
| `BufferMemoryTest`, `StallScenarioTest`, `ActiveRunsTest` | Stricter: cases that were expected to fail must pass, with the same limits. The first takes the highest of 40 samples, but doesn't check how much of its frames the node has read |
| `Checker`, `BlockRules`, `RunHistory` | They excuse a closed answer only beyond an ending that was sent. Without one they are as before |
| `MajorityRule`, an heir that never begins | Weaker only while a group has no log on any disk and some node's map awaits an heir. No disk may then give its copy up. A node with an old map could prolong that, but only while the group still has no log |
| `LateOrdersTest` | As strict. It expects the whole of the command's new usage line |
| `ArchitectureTest` | The gateway may now use the monitor, for its status |
| `HardwareTest`, `AccessTest`, `JvmFlagsTest` | As exact, for the new layout and commands |
| The other unit tests | Only names and parameters changed, or cases were added |

That reader also replaced one test.

| Test | What changed, and why |
|---|---|
| `FullAfterScenarioTest.alsoWhileGroupsOfOtherNodesFlow` | It filled its node only to the first refusal, which doesn't last. The fill then fell to 85.0%, or to 84.7% with a few more log entries, where rightly nothing is given up. It now fills until refusals last, as `FullBuffer.clog` does. Its time still counts from the first refusal, and is no longer. It passes with comparisons of states in rounds of their own, too |

## A fifth reading

A model that wrote none of them read the changes from `1f5c4b43` to `a0c91769`, and two earlier ones. It ran none of their old forms.

| Test | Verdict |
|---|---|
| `FullAfterScenarioTest.alsoWhileGroupsOfOtherNodesFlow` | As strict. Its last round still ends 1.2 times the setting after the first refusal, and the longer filling comes out of that time |
| The comparison of replicas | As strict. Two clusters have other keys, so their states must differ. Within a cluster every replica is still compared |
| The seeds' operator | As strict. No seed now sends a second ending, whose refusal `EndingScenarioTest.aRepeatMayLengthenTheWaitButNotMoveTheEnd` demands |
| `MajorityRule`, an heir that never begins | As the fourth reading says. That state gets the rule of any salvage, and no weaker one |
| `INSTALLING_A_STATE_WITHOUT_THE_OLD_PAYLOADS`, `ofWorkersRefusesNoPutWhileThereIsRoom` | Stricter |
| `SHUTTING_THE_LAST_EVENT_OUT`, `WAITING_ONE_SECOND_FOR_WITNESSES` | As strict on the product and the checker. But nothing now shows that random seeds reach those two cases, and none of 161 reached the first. So a sweep says little about them |
| `BusyNodeCopiesScenarioTest`, `UpgradeIT` | Stricter: they only gained cases and steps |
| `ShareScenarioTest` | It is what it was before `c1b942cd` |
| `BufferMemoryTest` | Weaker, and mended. Its frames had come to be written by 64 threads, so a node that left 64 links unread would never have been offered the rest. Each now has a thread |
| `ArchitectureTest` | Weaker by one permitted dependency, as the gateway's status needs. Only `StatusCommands` uses it |

That reader then changed these, for 0.18.0. They have had no second reader.

| Test | What changed, and why |
|---|---|
| `FullBufferDrain` | It [opens its runs before it waits](../bugs/opening-runs-passes-for-growth.md). Its demands are the same |
| The seeds' load | With a tiny index, [fewer runs have trigger types](../bugs/types-fill-the-smallest-index.md). The demands are the same |
| `ShareScenarioTest.aWaitingRunStopsOnlyItself` | It asked for the signal a second time to learn its cause. But a signal that has risen for growth falls once the trigger pauses, as it did here at 86%. It now demands that cause of the answer that was busy |
| `RoomGrantScenarioTest`, a slow readout | Weaker. Its minute without blame passed only in some phases, so it has become the expected failure of [its open bug](../bugs/slow-readout-is-blamed-once.md). Two new cases of three minutes demand no blame at 9 s between resends, and one spell of it at 12 s |
