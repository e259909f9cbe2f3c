# A unit's stop deletes what it saved in /tmp or /var/tmp

Status: fixed

**Found by** the tester of public reports, a model, who first ran the units under systemd.

**How it showed.** A server with `--drive /var/tmp` answered `SAVED`, and had no data file after `systemctl stop`. An archiver that shipped to a folder there lost 100 of 100 archived events.

**Cause.** `PrivateTmp=true` gives a unit folders of its own under those names, which systemd deletes at every stop. It also hid the user's list of volumes from the archiver, which [no longer has one](volume-that-nothing-lists.md).

**Fix.** No unit has that setting. Units of 0.17.0 that are running still do, and the restart for the upgrade would delete their folders. So `preinst` renames those: the unit's mount follows, and systemd finds nothing to delete.

**What else was read.** `ProtectHome` and `ProtectSystem` refuse a write with an error. `StateDirectory` and `CacheDirectory` are deleted only by `systemctl clean`. The units share the machine's `/dev/shm`, and `RemoveIPC` is off for a unit and passes over system users, so markers outlast a stop. The launcher deletes only its own drafts.

**Cost.** The units' temporary files are among other users', as those of a command that is run by hand.

**Tests.** `UnitsIT.stoppingDeletesNothingInTheFoldersForTemporaryFiles` and `anUpgradeSavesThePrivateFoldersOf017`. They boot systemd in namespaces, which takes under a second. User-mode Linux had been too slow for three nodes.
