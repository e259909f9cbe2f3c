# Rolling upgrades

**Problem.** [Levels](levels.md) let two releases talk. But whatever the older one must do in an upgrade has to be in it when it ships: take an order to restart, compare states with its successor, and cope with what it can't read. 0.17.0 is the first release that one rolls from.

## Comparing states

| Option | Verdict |
|---|---|
| The whole state's digest, as the simulator takes it | Its cost goes by the group's depth |
| A running hash of every event that finishes | It costs each event something, and has to be stored and transferred |
| Digests in the nodes' reports, compared by the status | Reports grow by several digests for each replica, and no node's own metrics could show a difference |
| **An entry a second, at which all take a digest of the counters and 64 events** | Chosen. Nothing is stored, an idle group stays idle, and a later level can log another kind |

Nearly every change of an event moves the counter of orders or of claims, so most splits show in two seconds. One that touches only a field of one event shows when the slices reach it: within four minutes in a group of 15,000 held events, and never if the event is gone by then. The cost was not measured.

The plan had a follower that differs refuse to lead. But if the owner is the wrong one, that stops both good replicas from replacing it. So a difference only raises the alarm, and stops an upgrade.

**A wrong guess.** The flag first lasted until the node restarted. With a planted split on real nodes, the handovers of one step forward and one back left all four nodes named, in all 32 groups. It now lasts for one owner, so that the odd replica can be told.

**A second one.** The entry first went in a round of its own. That failed two scenarios on tiny full disks, in one of which the node then sat at exactly the 85% that the test depends on. It now goes only beside other entries, and both pass. Both had passed by chance: [one filled its node too little](../measurements/changed-fault-tests-0.17.md#a-fourth-reading), and the other depends on [the phase of a timer](../bugs/slow-readout-is-blamed-once.md). A third scenario, with an overfull node in its last reserve, then failed. So a full group now logs none.

## The restart

| Option | Verdict |
|---|---|
| The server stays, and starts its nodes from the new release | The old supervisor would run for years, with its own idea of a node's flags |
| The launcher stays as a parent, and starts the server again | A SIGKILL would leave the JVM behind, and signals need passing on |
| `execv` through a native call | It leaks descriptors, and fails where native code can't be loaded |
| **The node and its server exit with 75** | Chosen. It needs a supervisor, which the unit is |

A node reads which release is installed only when an operator asks. In its reports that would be a second stale, and a command typed right after the link was moved would find nothing to do.

The command keeps no state. Each round asks every node what it runs and has installed, so resuming and going back need no code of their own.

## Golden bytes

The plan was a sample for each `Item.write`. Recorded states, each with the entries that came next, also pin the rules of applying, and need no upkeep when constructors change. The first recorder ran seeds until it had every kind of item. Twelve seeds lacked five of the 21 kinds, and took five minutes on four busy cores. So `RareState` builds the rare ones directly.

After a trial freeze, each of these failed its test: a renamed component, another checksum in a frame, another byte order in an item, a new `Item`, a new `Packer`, and tokens that count in twos. A level 15 with a gated component passed.

## The package

dpkg deletes the old release's jars, and a running server needs them to load classes and to restart a node. A package for each version would leave the old ones to the operator. So programs run from a copy under `/opt`, and each installation removes [its own files](../bugs/package-deletes-others-files.md) from the copies that [nothing uses](../bugs/package-deletes-a-java-programs-release.md). That is also the tarball's layout, so both have the same units.

## What was checked

All on four cores of a busy machine, against a level 15 that `NextRelease` builds.

- `UpgradeIT`: three servers with four nodes go forward, with the command killed on the way, then back, forward and through `finalize`. The load is about 110 events/s, and puts are not timed. A release with a rule that lacks its gate is stopped before the last server.
- The audit, once, with three nodes and `--faults KILL_ONE,PAUSE,ROLL_BACK --upgrade-to`: 12 steps in 329 s, and no violation. Its reboots take the marker, but keep unsynced writes.
- `UnitsIT` installs the package under a real systemd, and takes three servers through `cluster upgrade` and `finalize`.
- Zones that go together need 20 nodes or more. Only the choice of them was tested.

## Between two real releases

0.17.0 was built from its commit, and 0.18.0 was a build shortly before its release. `UpgradeIT` stays, as it tests the other side: that one can roll *from* this release.

**The audit,** with three nodes and `--faults KILL_ONE`, on four busy cores: 12 steps in 337 s, and no violation. Its nodes now hold their writes in memory until a sync, so each kill is a power cut. CI runs that. A run with `--farm-features` was past `finalize` when a limit of eight minutes ended it, before its check.

**`testing/libraries/roll`** puts the main job on the servers, with 0.17.0's Java, C++ and Python clients. The benchmark's workers claim from any run, so the libraries' events go by a kept span, and their filters' stages are not exercised. In every run the ledger of an ended block was 0.17.0's until `finalize`, and the new one after it.

| Nodes, cores, events/s | Wrong answers | Puts unsaved | Longest put | Remarks |
|---|--:|--:|--:|---|
| 4, 4 busy ones, 100 | 0 | 13,908 | 7.2 s | Probably starved: each restarted node compiles for seconds. The load ended in the second pass |
| 7, 32, 1,000 | 0 | 32,376 | 5.4 s | The host took up to 23 of the cores. The longest waits were in the first 10 s, before any restart. In the roll itself the longest was 2.5 s, and after 145 s none took over 0.4 s. The load ended just before `finalize` |
| 7, 32, 1,000, at dfc93cf0 | 0 | 0 | 0.35 s | The host took little. Each pass took 80 s, and `finalize` 3 s. The libraries' longest of 59,412 puts took 0.16 s |
| 7, 32, 1,000, at `0b258c99`, with level 15 frozen | 0 | 0 | 0.30 s | The host took little. The libraries' longest of 59,464 puts took 0.07 s. The audit passed again too, on `c67db369` |

Before the third run, the libraries' programs were moved to start ahead of the load. No change of the server was made for it. So two runs of four passed, and the roll is shown only on a host with room to spare.
