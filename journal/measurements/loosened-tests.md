# Loosened tests, flaky ones, and what fixed bugs had left

**Problem.** An audit of 0.13.0 listed the [tests that had been loosened](changed-fault-tests.md), the checkers' excuses, and tests that fail now and then. A model that had written none of them went through that list for 0.16.0.
A limit came back unless a replaced rule explains it. "Read" marks a verdict that rests on no run.

## Loosened tests

| Test | Cause | Outcome |
|---|---|---|
| `RoomGrantScenarioTest`: 80 s for a lapse, not 25 | A grant lapses within two periods. They begin at 10 s, and double when a subdetector whose offer lapsed comes back, as the set-up's fillers can. So 27 and 57 s fit one and two doublings | **Restored.** It takes 16 s today |
| `LateArchiverScenarioTest` let events begin | A keep without room led to quarantine, which it no longer does | **Restored** |
| `FailoverScenarioTest`: 3 of 60 slow by any amount | [An open bug](../bugs/slow-failover-near-capacity.md) | **Bounded:** 2 s for an election, and 3 s for a put. The worst on record are 1.5 and 2.5 s |
| `FullBufferDrain` judged the signal at two moments | | **Restored:** four times a second, once the fill has been under 85% for 5 s. The wait of 20 s stays, as deleted events take room and a share reserves none. Its filling is bounded by the disks |
| No readout was killed while its trigger was paused | The test went with the rehearsal | **Restored** in `LibrariesTest` |
| `aBorrowerPassesOn...`: a lag of 55 ms | Run at every 5 ms from 35 to 90. Up to 45, puts take 325 ms at most, and a node is saturated from 360, so it rightly keeps its groups. From 50 to 70, and at 80, each node ends with one. At 75, 85 and 90 one ends with two: round trips of 320 ms and more come near the limit for a successor | Traced, and left. That limit as the cause is read |
| `FullSurvivorsScenarioTest`: 70 s more | Run without them, it fails at its premise: the survivors don't lack enough | Left. It still doesn't cover late copies |
| `oneDroppedFragment...`, `ManyLeaveOutsScenarioTest`, `AdmissionTest` | Replaced rules: a grant takes two resends, a leave-out waits 2 s, and a shed range lapses after 5 s | Left. Read |
| `ProgressUnderLoad`: 5 s for holds; `LibrariesTest`: 180 s a file | No promise fits an order's round trips into 300 ms. The other only guards against hangs | Left. Read |
| Python's endings | They passed for a limit | [An open bug](../bugs/odd-endings-of-python-lose-the-buffer.md) with an expected failure. [One is fixed](../bugs/two-copies-of-the-python-library.md) |
| C++'s `close` in a handler, `AnchoredFileTest`, `LateOrdersTest`, `ReplayTest`, `MovingFilesTest` | Each old form demands what a limit's proof rules out | Left. The proofs hold |
| A real archiver's claims on a slow link | Its pacer moved into the client, where `SlowLinkTest` has the same limit | **Not restored.** No test has both together |
| 300 seeds try about 210 small clusters | | **Not restored.** Of 430 seeds at `636ccb28`, seed 336 stalls with two stuck runs, like [a bug that was open](../bugs/stuck-runs-can-owe-a-whole-reserve.md). After its fix, over 300 seeds from 300 on showed no such stall |

## The checkers' excuses

| Excuse | Outcome |
|---|---|
| `SPACE`, for good once anything had shown 85% | **Tightened.** That must have been since about when the event began, and the event must be as old as `--full-after`. `TIMED_OUT` now needs its age too |
| `FULL` for any keep or pass | Tried, and undone. A rule that asked for a node or share at 85% failed 2 of about 650 seeds. In seed 635 of `ebb67d83` a node at 68% had no credit. In seed 421 an owner took a run to be at its share in a burst, though no gauge showed that. A burst did get [needless refusals](../bugs/burst-of-results-gets-full.md), which now have tests of their own |
| `HeadStartRule` checked no starvation | **Tightened,** for runs without a head start too |
| It skips runs with `--claim-after` | Tried, and left. Seed 417 showed an event that was passed 51 ms after its time. It returns to its queue by a log entry, whose commit no client sees. Likewise, by seed 55, an event's age begins before its entry is applied |
| An archiver's last claim before a span | **Tightened:** not if its own action is known to have ended it |
| Nothing noticed a span that drops a pass's result | **Added** |
| One rotten superblock, with one replica | **Tightened** to two |
| A held run, with one replica and a wiped controller | Left. Nothing can tell whether that hold is in force |
| The simulated operator declares nodes lost | Left: a reboot beside a dead node [takes a command](../decisions/restart-wait.md), and the excuse ends once the node has settled. Read |
| The audit's `SPAN` rule | Run against [the bug that its first form missed](../bugs/span-misses-events-that-an-archiver-holds.md), planted again. It caught two such events in 120 s |
| The audit bounds only some stalls | Left. The promises set no bound on those waits |

None of the tighter rules has found a bug, and no new bug was planted for them.

## Tests that failed now and then

| Test | Cause | Outcome |
|---|---|---|
| Seed 54018395 | [Its check](../bugs/shares-fill-too-slowly-for-their-check.md) | Fixed earlier, and shown at `2b8c9901` |
| `MaintenanceIT.zoneAfterZone...` | A new JVM had one second to connect | Fixed earlier: that order runs in the test's JVM |
| `LibrariesTest.aTriggerThatObeys...` | A pause of the JVM that held nodes and gateway, which is inferred | The test is gone. The cause is [an open bug](../bugs/lagging-readout-outruns-the-signal.md), with a test that always fails |
| `RealSizesTest.aLoneReadout...` | Starved nodes hold elections, which is [an open bug](../bugs/starved-full-buffer-answers-unknown.md) | Left as strict, so it can still fail on crowded cores |
| `OverloadModelTest` | [An open bug](../bugs/overload-sometimes-finishes-less.md) | Not traced |
| The audit's `LAG_NODE` just after `CUT_PAIR` | Starvation is likely, as a node reported syncs of 193 ms on a file in memory | Not repeated: seed 64 passed 200 s of just those two faults, on a crowded machine. So the cause stays unproved |
| The benchmark's ports | [Nothing held them](../bugs/benchmarks-take-the-same-ports.md) | **Fixed** |
| `RestartSafetyTest` missed its bug | Any other obstacle passed for the late copy | **Mended:** it repeats such a round. It failed in the one run without the check for late copies |

## Skips

No simulator test has an assumption, and C++ has no skip. Three tests asked the product whether they should run, so a broken one would have skipped them: `DraftTest`, `NativeXxh3Test` and `TransportTest`. They now assert it.
The rest ask the machine. Those that need a program fail without it in CI. A few need root, user namespaces, shared classes or a real disk, and three of Python's skip versions before 3.13, which CI has.

## Fuzzing the gateway

`RespParserFuzzTest` compares the parser with its grammar on 20,000 damaged pipelines, and caught a planted tenth digit. `CommandFuzzTest` sends 6,000 senseless commands to a real cluster. Neither found a bug, nor did 25,000 commands.

## What fixed bugs had left

A search found such a sentence in 150 files that are marked fixed. Each sentence was read, and about 35 files in full. Nearly all state a cost in time or room, a rejected option, or a later fix.

| File | Outcome |
|---|---|
| [23](../bugs/23-rolled-back-node-shown-as-down.md), [58](../bugs/58-status-calls-a-denying-node-down.md): the log calls a running node down | Fixed |
| [Near orders](../bugs/near-orders-starve-a-distant-one.md) | [An open bug](../bugs/hasty-orders-starve-a-distant-one.md) |
| Bug 44, and seven files on loans, reserves and salvage | What they left was fixed or replaced later, and they now say so |
| Bugs 10, 15, 31 and 48; segments' ends; slow links' least rates; slow dead sectors | Costs, which break no promise |
| [Bug 27](../bugs/27-audit-passed-long-stalls.md), and [the owner that stayed in office](../bugs/stuck-owner-hides-the-awaited-node.md) | Gaps of a test and of a trace, with no known bug behind them |

## The limits' proofs

Of 35 files, 25 hold, one of them after its argument was mended.

| File | Why the proof fails | Outcome |
|---|---|---|
| [Events beyond the last reserve](../bugs/event-that-outgrows-the-last-reserve.md) | A covered event's size is known | Open |
| Six on the endings of Python and C++ | Another process could send the buffer | One is fixed, and the rest are [one open bug](../bugs/odd-endings-of-python-lose-the-buffer.md) |
| [A volume that nothing lists](../bugs/volume-that-nothing-lists.md) | It holds only for one that was never used | The rest is [open](../bugs/container-forgets-its-volumes.md) |
| [A restart without a marker](../bugs/restart-without-a-marker.md) | It doesn't cover a logout | The file says so. That case has no test |
| [Holders of a key](../bugs/holders-of-a-key-look-alike.md) | It takes a shared key for granted | Left, as a key for each holder would be a feature |
