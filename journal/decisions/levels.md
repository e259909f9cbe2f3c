# Levels

**Problem.** Thirteen releases in a row needed every node, gateway and client stopped together, with no way back. A tester then found that even this full stop lost data: a gateway that was upgraded some seconds before its nodes [made writers drop fragments](../bugs/mismatched-releases-drop-fragments.md).

**Choice.** Replace the programs first, and change the formats later by one order. [Levels](../../server/levels.md) has the rules. 0.17.0 can't be reached by rolling, since 0.16.0 has no gates, and keeping its put path beside the new one would have kept its bugs.

## Where the plan changed

| The plan | What was built, and why |
|---|---|
| An owner stamps the map's level, and each kind of unit finds its own | A node has one level, at which it writes everything. Its packets name it, so one check before any packet is taken keeps newer bytes off an unmarked file. With the map's level, a node could stamp an entry in the tick before its file was marked |
| A client writes the level that both ends know | It does, but a link queues encoded frames before its handshake ends. Writing the lowest level fails against a newer node, and dialling twice fails a command that asks each node once. So `Outbox` encodes those frames anew, if the link turns out lower |
| The handshake's version is the level | Versions 14 to 17 were taken by older releases, which would have accepted them. It stays 18 |
| Each chunk of a checkpoint begins with its level | Not built. An item's kind tells its form already, as it has for 13 formats, and a transfer has no chunks |
| The release of level N+2 deletes level N | Only its writing. `Codec` reads every level, since stored data must always open |
| Each report has the release of each gateway | A node can't tell a gateway from another client. It counts links by release, and names four hosts of each that differs from its own |

A level's byte is 128 plus the level. Older units began with a tag, a zero or the mark of a changed record, so all still read. They count as level 13, and the map's two levels are `@Since(14)` with no constructor for its former form.

A group's digest hashed a run's settings as a record, and so an enum's identity, which differs in each process. It now hashes their bytes at the group's level.

## What was checked

- **Real processes.** `UpgradeIT` compiles a level 15 from edited sources, so the product has no hook for tests. Three nodes go forward, back, forward and through `finalize`, each by SIGKILL, under a client of level 14. No saved fragment was lost. It doesn't time the puts.
- **The simulator,** once, on a copy with the same edits, in which the order came by itself after 4 to 24 s. 150 seeds passed. The nodes reached level 15 in 98, and in 7 of those a node had missed the marking. None had a salvage. All its nodes had one release. With the rule going by the owner's level in place of the group's, 8 of 12 seeds failed.
- **Cost.** A frame and a log record are each one byte longer. An entry is not, as the level took the place of a zero. Writing and reading a reply to 40 puts took 275, 285 and 290 ns of processor time, against 270, 272 and 277 ns with 0.16.0's jars, on a busy machine. No whole node was timed.

Level 14 was frozen with 0.17.0. Level 15 first [kept a close's last event](ending-at-an-event.md#keeping-the-last-event).

**Unforeseen.** With two levels, every new node marks its file before it takes a packet. That moved the timing of all simulated clusters, and eight scenarios failed.

## Left to do

[Rolling upgrades](rolling-upgrades.md) has what was built on this. The rest changes no byte of level 14, and no older program needs it. So each may come with the first change that does:

- **Values inside a unit's bytes** are written at the release's lowest level, and throw if they hold more. They are a `Packer`'s lists, which include the map's runs and their settings, the records in items, `Membership`, `RollCall` and a transfer's `RaftState`. Each needs the level passed in.
- **A run that needs a higher level** is hidden from an older client's map. But owners would still give its events to an older worker, and serve a client that knew the run before a change made it need that level. The lowered map is also encoded anew for each client.
- **A call that needs a higher level** than its link throws `LevelException` in the client. It should be refused by name.
- **Before a release stops writing a level,** it must refuse to start on a file that was never finalized. Today it would mark the file, and so finalize the cluster. `cluster upgrade` already refuses to go to such a release.

Not built: rewriting old items, and simulator seeds with two releases.
