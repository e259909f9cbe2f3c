# A run's identity

**Problem.** A run had only its number, which a new cluster or a salvaged one may open again. A tester dumped two such runs into one folder, and [the replay built events from both](../bugs/replay-merges-two-runs-of-one-number.md), with exit code 0. The manual's reader dropped the second run's events as repeats.

**What names a run.**

| Option | Why not |
|---|---|
| The cluster and its lineage, as manifests had | A salvage of groups keeps both, and one of the controller parts the dumps of a single run, which must merge |
| 64 fresh bits for each run | The map's 3.75M would hold under 400,000 runs by arithmetic, where a test asks for a million |
| One random draw for each term of the controller, plus the run's number | Chosen |

A number opens twice only after the controller has lost history, and so in another term. The map's pages store the draw only where it changes. `AdminCommandsTest.aMillionRunsLeaveRoomForMore` now changes it every hundred runs. The one gap is a controller that is [resumed with its memory](../bugs/snapshot-with-memory-forks-a-group.md), and keeps its term. A fresh draw would come from a restored generator there too.

**Where it is kept.** `Provenance` is a component of the map's record, the group's record and the report from which a forgotten run is restored. A claim carries the group's identity, for 8 bytes an event. An archiver could have looked it up in the map, but the map may by then name the other run.

The first plan put it among the run's settings, which all three records have already. But users copy settings from one run to the next, `run open` compares them, and the map stores equal ones once.

**Two commands.** A check of one command's files misses a replay of one folder and then another. So a replay first has the controller note its source in the target run, and any other source is refused. That also ends replays of two different numbers into one run, which only a single command used to refuse. It waits for no group, since only the controller judges it.

**Files without an identity.** The plan was to mix them only on request. But a run that has none never gets one, so `none` and a real identity are surely two runs, and are always refused. Among files that all lack one, an option would be needed for every old folder, and would tell nobody anything. That is [a limit](../bugs/old-runs-have-no-identity.md).

**Not done.** The gateway's claims and a dump's `account` tables don't have the identity.
