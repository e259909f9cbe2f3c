# Fault tests that changed for 0.18.0

A fault test may be replaced only with one as strict, unless the design now demands other behaviour. There were two readers. Each is a model that wrote none of the changes.
What they restored or added has had no further reader. [The first](#the-first-reading) read the release's early changes. The second gave the verdicts of the next two tables, which rest on the diffs alone unless they give a run.

## What 0.17.0 had loosened

These changed between `9de33592` and `a0c91769`. The runs on a real clock shared four cores and one disk with other work, at a load of 60 to 120 on the machine's 32.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| `OverloadScenarioTest`, whole events | 97% became 88%, and then 80% for three shapes, each time after a failure | **The old test was right,** and the nodes miss it. Of five seeds of nine shapes, 30 runs are at or below 97%, and the worst is at 85.3%. After the last change to the brakes, at `8830c293`, it was 33 runs and 87.8% | `savesOver97PercentInWholeEvents` is [expected to fail](../bugs/onset-of-an-overload-splits-events.md). The slow farm's floor is 97% again, as 16 seeds gave 99.8% or more. The other floors stay: two shapes fell to 88% or less in a seed, and large events were under 97% in 3 of 16 |
| The same, and `FlowRules`: doubt | None became under 1% | **The old test was right.** 13 of those 45 runs had some, up to 0.30% | `leavesNoPutInDoubt` already demands none, and is expected to fail |
| `RecoveryIT`, the rolling restart | Calls had a deadline of 150 s, so nothing was shed and no claim was too slow | **The old test was right** | Its deadline is 5 s again, and it keeps the later demand that puts are saved while the node is down. It passed 9 times of 9 |
| `LiveStagesTest`, a held run | It passed over any summary with an overload | **An excuse,** which hid a passing false report of one | The first summary counts again. It passed 60 times of 60. Syncs of 360 ms [once made the report true](frozen-tests.md#advice-to-add-nodes), which was not tried again |
| `Shell` | It repeated a command that had been held up, and lately a container's whole script | **An excuse,** which hid a command that holds itself up | Gone. None of 461 commands was held up, and `UnitsIT`, `DroppedPutsIT` and `MainJobIT` passed once each. What held two up in 0.17.0 is still unknown |
| `MajorityRule` | A group without a log counts as salvaged | **Right.** It must also await an heir, which only a salvage brings about. No disk may then give up its copy | Unchanged |
| `HeadStartRule` | After a wrong clock, a wait across a change of owner has no bound | **Right.** Waits now count outages, [by the date](../decisions/log-time.md#outages-in-an-events-turn), which a new owner can't check. Head starts are still checked there, and all else within a term. Any node's wrong clock counts, which is wider than the need | Unchanged |
| `TwoHistoriesScenarioTest`, a drop without a warning | One of four sequels accepts it | **Right.** The old form was expected to fail, so no passing check went. The event has long finished, and all four must still dump the put with its value | Unchanged |
| The same, two unchecked cases | `theHolderCrashedJustAfterItsReturn` has a second put. The other demands a dump, not two histories, for a crash within 60 ms | **Right.** Until a commit is recorded, [the holder's disk is as after a failover](../decisions/dropped-puts.md#the-problem). From 1 s on the old demand stays. No scenario reaches the comparison of events any more | Unchanged |
| `UpgradeIT` | Its restarts are the upgrade command's, with two kills where each had been one | **Weaker, but made good.** CI now also runs the audit's upgrade from the real 0.17.0, which kills each node at each of its three moves, and loses what it had not synced | Unchanged |
| `StarvedNodeScenarioTest`, handovers | 0.3 and 1 s became 2 and 2.5 s | **Right,** as [only seconds of unfitness move a group](../decisions/ownership-stays-put.md), provided that puts don't wait. The case of two starved members didn't check that | It demands puts under 0.3 s meanwhile. They take 31 ms, and the groups leave in 1.9 s |
| The same, a narrow link on nine nodes | It allowed 1 s, where six nodes had 0.5 s | **Weaker without need.** 15 phases gave 136 to 296 ms | 0.5 s |
| The same, on six nodes | Expected to fail, in one phase of four | **The old test was right.** Puts take 3.2 to 3.7 s | All four phases, and still [expected to fail](../bugs/small-cluster-waits-for-a-slow-node.md) |
| `OverloadModelTest`, a full buffer | Expected to fail, with its old limits | **The old test was right,** and neither load passes. Three seeds of each finish 69 to 76% and 60 to 69% of the capacity, where 88 and 82% are demanded | Unchanged, with [its bug](../bugs/full-buffer-in-an-overload-finishes-less.md) |
| `FarmIT` | Readouts hold 5 s, not 2 | **Right.** No older case asks for a lossless run, and the case of a slow step sets its own 0.5 s | Unchanged |
| `test_ending.py` | An expected failure went when [its bug](../bugs/odd-endings-of-python-lose-the-buffer.md) became a limit | **No passing check went,** and no promise covers fragments without an answer. But a trial did save them, so the limit is a choice of costs, and not a proof | Unchanged. `test_unclosed.py` demands that the ending is reported |

## What changed since

From `a0c91769` to `794a7a6d`. Changes of an API or of set-up alone are left out.

| Test | What changed | Verdict |
|---|---|---|
| `RunningNodeFuzzTest` | It no longer demanded the replies `Shed`, `Claimed` and `Page`, which show that its requests get far | **Weaker without need, and restored.** It passed 5 times of 5. Where they were counted, each reply came before the floods and in at least two of them |
| `OverloadDetectorTest`, a patient readout | It began with half a second of waits | The old form passes, and is **restored** |
| `AdmissionTest.aLoneLateReadoutShedsNothing` | It asked only after further puts, and its node is no longer saturated | The earlier question is **restored.** On a saturated node it now gets `FULL`, which was run. That is **weaker, by design:** [one late readout raises the signal](../decisions/brakes-let-go.md), and the test's trigger has ignored that for over 2 s |
| `OverloadDetectorTest`, the signal's end | It had to last through waits of 0.5 s, and now must fall at them | Reversed by design: that was [a bug](../bugs/gone-client-keeps-the-signal-up.md)'s second threshold. The limits for its rise are the same |
| `AdmissionTest`, what is owed; `ClaimOrderTest` | Their nodes are really behind, where puts only said that they were late | As strict. What a dead readout owes must lapse in 2.4 s, not 3.3. What is yet to be named must last 3 s, not 1.6, and may last 3.6, not 3.4 |
| `OverloadScenarioTest.thenSavesAThousandEventsASecond` | It must now pass | Stricter. Five seeds give 1,226 or more |
| `ReadoutTableTest` | A slow readout is named for up to 8 s, not 5 | A new rule, with both sides checked |
| `ForgedValueTest.noRepeatWaitsForTheDisk` | Only a conflict, and a repeat whose copy is in memory, must be answered without the disk | **Weaker, and rightly:** the old test demanded [a wrong answer](../bugs/repeat-is-saved-over-rot.md). `RepeatCheckerTest` has both the wait and the mass resend that mustn't wait |
| `VolumesTest` | Rewritten for markers | As strict for every absent volume, with one exception. The cases of fstab and of lists went with those, and four readers and writers are now tried in several refusals |
| That exception: `aBoundFolderNoLongerDoes...` | A new start had to refuse a marked folder once a volume had been in its place. Now only a running archiver must | **Weaker, with [an open bug](../bugs/marked-volume-covers-a-marked-folder.md)** that can lose data, and an expected failure. 0.17.0 passed this case by its list, so it is a step back |
| `ArchiveFolderTest` | A run's folder that was moved away is made again, but no longer the archive's own | Rightly: that can't be told from an absent volume. The failed sync is still tried twice, now for a run's folder |
| The archive's `AccessTest` | It leaves out the marker and its register | Rightly, as they hold no events. Nothing checks their modes there |
| `LauncherIT` | Another command makes the folder with the accent | As strict. The same bytes must come back in each locale |
| `ServerIT`, a node that can't start | Its lock is spoilt, not its data file | As strict. A deleted data file is now kept, which two new cases demand |
| `PackagesIT` | Split into `DebianPackageIT`, `UnitsIT` and `WheelIT` | Stricter, under the real systemd. Its load has no workers any more: it counts that each saved event is archived |
| `RescueScenarioTest`, `PlantedBugTest`, `GoldenFormsTest` | They use the checksum's new form | As strict. Each planted bug stays, and the catching seeds are only tried first |
| `DroppedPutRule` | It compares 32 bits of a value's hash, not 64, with key and length | Weaker by a chance of one in four billion |
| `Faults`, `Readout` | Rot strikes a value's weakest byte | Stricter |
| `EndingRules`, `BlockRules` | A close must wait for every order that came before it | Stricter |
| `FullBufferDrain`, `Layout`: types and the least index | After failed seeds, a tiny index has fewer typed runs, and at least 12 KB for a replica | **The model was wrong:** it demanded puts of an index [that runs alone had filled](../bugs/types-fill-the-smallest-index.md). No demand changed. But no test now has such a node |
| `DrainBesideStuckRuns` | Beside a tiny index, results are up to a quarter as large | **Weaker, with [an open bug](../bugs/stuck-runs-can-owe-a-whole-reserve.md).** The old load found a true stall, and is now kept from it. A scenario that is expected to fail shows it. Undo this with that bug's fix: until then it fails seeds by chance |
| `RoomGrantScenarioTest`, a slow readout | Its minute without blame became an expected failure of three minutes | **Weaker, with [an open bug](../bugs/slow-readout-is-blamed-once.md)** that 0.17.0 had too. The minute passed only in some phases. Two new floors hold in all |
| `Nonsense` | It makes units of the highest level, not the first | Needed for the new fields. Only the fuzzer's own changes now reach the older forms |
| `SeedCheckTest`, silent seeds | A longer silence is a new case, which is expected to fail | As strict: the old case keeps its 2.2 s |
| `SimLink`, `FakeNode` | They encode at their link's level, and `SimLink` reports a long frame's progress | Closer to a real link |
| `EndingTest`, `NamesFileTest` | Expected failures must pass | Stricter |
| The monitor's tests, `TutorialIT`, `CommandsTest`, and the scenarios of restarts, shares, stand-ins, young groups and lost payloads | See below | The first reader's verdicts hold |

## After that

These followed a failed run of the simulator's tests.

| Test | What changed, and why |
|---|---|
| `PlantedBugTest`, a survivor that is dropped too soon | The scenario must now fail by a `DAMAGED` read. Since `738dc6ac` that survivor keeps its copy outside the group, so it gives none up. Three other planted bugs still need that check |
| `TrialTest` | It no longer searches up to 1,000 seeds for an install that is given up. Since the same commit none of the first 500 has one. `SlowTransferScenarioTest` now brings it about, but without random faults around it |

## The first reading

It covers each test's difference from `a0c91769` to `9ede67be6`. Where it says so, the old form ran on `99e003de0`.

### Weaker without need, and mended

| Test | What had changed | Now |
|---|---|---|
| `OverloadScenarioTest.withAReadoutThatDies` | It asked for 850 events a second, not 1,000 | 1,000 again, as its seed gives 1,021. That was luck: [most seeds missed it](../bugs/overload-with-a-dead-readout-misses-its-rate.md) until flow control was changed |
| `ShareScenarioTest.aWaitingRunStopsOnlyItself` | It checked the cause of the first busy signal, and no longer of the one after it | The old form passes, so it checks both |

### Weaker, with an open bug

| Test | What changed |
|---|---|
| `RoomGrantScenarioTest.aSlowReadoutIsNeverBlamedBetweenItsResends` | It passed for 60 s, in a lucky phase. It now lasts 180 s and [is expected to fail](../bugs/slow-readout-is-blamed-once.md), like the longer case that it replaces. So no passing test forbids blame at a resend every 12 s. New ones forbid it at 9 s, and allow only one spell of up to three samples at 12 s |

### Narrower, as the test was wrong or the design changed

| Test | What changed, and why |
|---|---|
| `Operator`, `FullBufferDrain`: typed runs | A seed with a tiny index gives types to fewer runs, [since they alone filled it](../bugs/types-fill-the-smallest-index.md). No demand changed, nor does any other seed reach the bound. The bound is wider than the need: a quarter of the index, and closed runs count. So those seeds no longer try an index that is mostly types. The seed that failed was not run again here |
| `FullBufferDrain`: shares | It [opens its runs before it waits](../bugs/opening-runs-passes-for-growth.md) for a clear signal. The demands are the same, and the signal must now clear with the runs open. A load with shares no longer begins just as they open |
| `WorkerQueueTest` | Two cases have a load of 230 ms, not 360, since [claims now stop at 300](the-longest-puts.md). Claims from the disk must yield sooner, and those from memory need no longer go on at 360. A new case demands that they stop at 400 |
| `RestartScenarioTest`, a wiped seed | Its disk stalls only once it has marked its file, as it now takes no packet before. The assertions are the same |
| `ActiveRunsTest.norDoTheyAddToAClaim` | It was expected to fail, so no passing check went. It compares with a few runs, not one, and leaves out the first call. The old form still fails for that call, which counts 2,047 changed runs in 28 ms. Later calls cost 1.4 and 3.1 times a lone run's in two trials, within the old limit of 10. Its bug's expected failure is now `norToAReport` |
| `DiagnosisTest`, `ReadoutsTest`, `LiveClusterTest`, `StatusPageTest` | They follow the status's new words and layout. A silent subdetector's sentence no longer counts events, and the page's tests look in its whole header for most sentences |
| `CommandsTest`, the manual's commands | A command may stand in either of two pages |

### As strict, or stricter

| Test | What changed |
|---|---|
| `StandInScenarioTest`, a full home | Its set-up opens runs until the home logs one no more, and judged that after 100 ms. Traced: run 168 is logged within 110 ms, and 172 is the first that isn't in 5 s. So the old form stopped before the home was full. No limit on the product is in that wait, and the assertions are the same |
| `LostPayloadScenarioTest.theLastIntactCopyStaysWithAMember` | Its load has larger events, since [a cache held another intact copy](../bugs/last-copy-loses-its-vote.md). It keeps its assertions, and now also demands that no voter can read the payload. A second case keeps the old load, and lets the node be dropped only if the payload is read after a restart without it |
| `YoungGroupScenarioTest` | The founder that misses the founding is never the controller's owner, which founds at once. Three old cases were run and fail, two of them on the premise that it has no replica. The assertions are the same |
| `FailingStageTest` | It demands longer texts, with the stage and its rates. A new case has the older nodes' reports |
| `BlameTest`, `HeadlineTest`, `LowRateTest`, `RoomFindingsTest`, the monitor's models | The models report stages and backlogs as nodes now do. Texts are more exact, and there are new cases |
| `EndingScenarioTest`, `EndingTest` | A closed block keeps its ending, so the scenario asks that none is open. An expected failure now passes |
| `BlockRules`, `EndingRules` | A new demand: no stored event is among a ledger's unused numbers |
| The audit's upgrade | A kill now also loses what was not synced |
| `BufferMemoryTest` | All its frames are offered, where 64 threads could leave most unsent |
| `TutorialIT` | The old case runs the farm's tutorial, and a new one the short tutorial |
| `FinalizationTest`, `AccountsTest`, `DrainCommandTest`, `OwedTypesTest`, `PlantedBugTest`, `VolumesTest`, `testing/libraries` | New fields, arguments and set-up. No assertion went |

The other changed files only gained cases. `testing/checker` did not change. The benchmark's own code was not read.

## Later changes

A further reader, a model, judged these as strict as before, or stricter: the planted bug's complaint, the split of `LibrariesTest` (whose guard against hangs is now for each file), and `SeedCheckTest`.

Two changes have had no second reader.

- `TrialTest` no longer asks its seeds to reach `INSTALL_GIVEN_UP`. `SlowTransferScenarioTest` reaches it directly.
- `StallingMemberScenarioTest` keeps 4 of its 18 combinations, as expected failures of [a bug that is open again](../bugs/events-go-unclaimed-beside-a-stalling-node.md).
