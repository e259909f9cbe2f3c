# Fault tests that changed for 0.18.0

A fault test may be replaced only with one as strict, unless the design now demands other behaviour. A model that wrote none of the changes read each one's difference from `a0c91769` to `9ede67be6`.
Where it says so below, it ran the old form on `99e003de0`. The tests that it added or restored have had no second reader.

## Weaker without need, and mended

| Test | What had changed | Now |
|---|---|---|
| `OverloadScenarioTest.withAReadoutThatDies` | It asked for 850 events a second, not 1,000 | 1,000 again, as its seed gives 1,021. That was luck: [most seeds missed it](../bugs/overload-with-a-dead-readout-misses-its-rate.md) until flow control was changed |
| `ShareScenarioTest.aWaitingRunStopsOnlyItself` | It checked the cause of the first busy signal, and no longer of the one after it | The old form passes, so it checks both |

## Weaker, with an open bug

| Test | What changed |
|---|---|
| `RoomGrantScenarioTest.aSlowReadoutIsNeverBlamedBetweenItsResends` | It passed for 60 s, in a lucky phase. It now lasts 180 s and [is expected to fail](../bugs/slow-readout-is-blamed-once.md), like the longer case that it replaces. So no passing test forbids blame at a resend every 12 s. New ones forbid it at 9 s, and allow only one spell of up to three samples at 12 s |

## Narrower, as the test was wrong or the design changed

| Test | What changed, and why |
|---|---|
| `Operator`, `FullBufferDrain`: typed runs | A seed with a tiny index gives types to fewer runs, [since they alone filled it](../bugs/types-fill-the-smallest-index.md). No demand changed, nor does any other seed reach the bound. The bound is wider than the need: a quarter of the index, and closed runs count. So those seeds no longer try an index that is mostly types. The seed that failed was not run again here |
| `FullBufferDrain`: shares | It [opens its runs before it waits](../bugs/opening-runs-passes-for-growth.md) for a clear signal. The demands are the same, and the signal must now clear with the runs open. A load with shares no longer begins just as they open |
| `WorkerQueueTest` | Two cases have a load of 230 ms, not 360, since [claims now stop at 300](the-longest-puts.md). Claims from the disk must yield sooner, and those from memory need no longer go on at 360. A new case demands that they stop at 400 |
| `RestartScenarioTest`, a wiped seed | Its disk stalls only once it has marked its file, as it now takes no packet before. The assertions are the same |
| `ActiveRunsTest.norDoTheyAddToAClaim` | It was expected to fail, so no passing check went. It compares with a few runs, not one, and leaves out the first call. The old form still fails for that call, which counts 2,047 changed runs in 28 ms. Later calls cost 1.4 and 3.1 times a lone run's in two trials, within the old limit of 10. Its bug's expected failure is now `norToAReport` |
| `DiagnosisTest`, `ReadoutsTest`, `LiveClusterTest`, `StatusPageTest` | They follow the status's new words and layout. A silent subdetector's sentence no longer counts events, and the page's tests look in its whole header for most sentences |
| `CommandsTest`, the manual's commands | A command may stand in either of two pages |

## As strict, or stricter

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
