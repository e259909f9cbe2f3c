# Quick tests, and modules side by side

**Problem.** At 0.9.1, `.ci/run` took 28 minutes on 32 cores, and there was nothing between one class and everything.

Maven starts a module only when the modules that it uses have passed their tests. So the server, client, gateway, benchmark, command line
and audit ran one after another, mostly waiting out leases and timeouts. All figures are single runs on four cores of a shared AMD EPYC machine.

## The quick tests

`mvn -T1C -Pquick test` from a clean checkout, compiling included. Tests were being added between the rows.

| Tried | Time | User CPU |
|---|--:|--:|
| The slowest classes tagged | 4 min 4 s | 7 min 47 s |
| 16 more tagged, and a JVM for each two cores; not timed apart | 2 min 48 s | 6 min 25 s |
| 80 classes tagged and 227 run, a new one of 57 s among them, which was then tagged | 2 min 44 s | 5 min 0 s |

## CI

It builds and lints once, and then `.ci/test-modules` gives each module a Maven of its own. Maven 3.8 finds a sibling's classes only if
that module's compile step ran in the same session. So `-Dbuilt=NAME` keeps the siblings in the build and skips all their work.
Installing the jars instead would mix up checkouts that share a local repository. Tests thus see class folders in CI, and jars under `mvn verify`.

| Suite | JVMs | Time, beside two or three other suites | Longest class |
|---|--:|--:|---|
| Audit | 1 | 267 s | `AuditTest`, 259 s |
| Gateway | 2 | 455 s | `LibrariesTest`, 287 s |
| The `*IT` classes | 1 | 917 s | `MaintenanceIT`, 206 s |
| Command line | 2 | 237 s | `NodeCommandsTest`, 148 s |
| Archive | 2 | 161 s | `ArchiverTest`, 157 s |

On 32 cores a module gets three JVMs, and the `*IT` classes four. The simulator's eight heaviest classes took about 31 CPU minutes, and the other 88
took 14 with the optimising compiler on. It runs at the lowest priority, which answers the [earlier objection](../measurements/test-time.md) that
modules side by side starve tests on a real clock.

| Shared between tests | Now |
|---|---|
| Ports were probed, so two JVMs could pick one, or take a stopped node's. The command line's forks shared 90 blocks | `PortPool` holds the UDP port of the same number as a lock |
| The folder of the built C++ and Python libraries | One for each JVM |
| Markers in `/dev/shm` | Unchanged: their names are random, and a sweep spares those whose data exists |
| The benchmark's own ports, from a random start among 3,700 | Unchanged, so two of its clusters can still collide, rarely |

`MaintenanceIT.zoneAfterZoneRestartsWithNoPutRefused` gives a new JVM one second to connect. It failed both times that four or more
suites shared the four cores, and passed beside two.

## Planted bugs

Of 16 bugs that any seed may catch, 11 fell to seeds 0 to 2, and the worst to seed 89. Trying the recorded seed first spares about 160 trials,
until a change deals the seeds anew. The next changes to the server did so for five, and moved the worst to 170. So the search runs
in growing batches, side by side, and finds the same lowest seed on any machine. With those five searches, the class took 245 s.

**The whole of `.ci/run`** then took 8 min 34 s and 9 min 20 s on 32 cores that other work shared, with its packages already installed.
