# The package deletes files that it never installed

Status: fixed

**Found by** the tester of upgrades, a model.

**How it showed.** An archive lay in `/opt/evbuf/archive`. A removal, or two installations, deleted the only file of 100 archived events. With a volume mounted there, the removal emptied the volume.

**Cause.** `/opt/evbuf` is a link to a copy of the release, and `relink` deleted an unused copy whole. It also took any folder called `/opt/evbuf-deb.*` for a copy, and replaced a file called `/opt/evbuf` or `/opt/evbuf.new`.

**Fix.** A copy holds the list of its files, with their checksums. Only files that still match go, with the launcher's records of classes, and then the folders that this has emptied. No mount or link is crossed. The package says where the rest stays.

**0.17.0's script** runs again on the way back, and deletes every `evbuf-deb.*`. So copies have another name now. One of 0.17.0's that has others' files is renamed too, and its old name becomes a link, for programs that still run. `preinst` lists its files while that release is still installed. Nothing can help a machine that has never had this package, or files that come into a copy after the way back.

**What was weighed.** `/opt/evbuf` as a lasting folder would also keep such files at their path. But 0.17.0 can't be installed over a folder, and the tarball has a link there too.

**Cost.** An installation reads its 53 MB twice more.

**Tests.** `DebianPackageIT.filesThatThePackageDidNotInstallStay`, `aFileInTheLinksPlaceStopsTheInstallation` and `theWayBackTo017DeletesNoFileThatEitherPackageHad`.
