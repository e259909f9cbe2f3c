# An upgrade deletes the operator's backup of the old release

Status: fixed

**Found by** the tester of sources and the package, a model.

**How it showed.** After `cp -a /opt/evbuf/. /opt/evbuf-deb.backup` and an upgrade from 0.17.0, none of the backup's 284 files was left.

**Cause.** `preinst` took every `evbuf-deb.*` with a suffix of six characters for one of 0.17.0's copies, and gave it the list of files that `relink` may delete.

**Fix.** 0.17.0 deletes every other folder of that name when it makes a copy, but for those that it spares. So `preinst` lists only the linked copy, and folders that have not changed since that was made. If the link doesn't lead to one of 0.17.0's, it lists none. A folder of such a name to which the operator has pointed `/opt/evbuf` counts as the installed release.

**Cost.** One of 0.17.0's earlier copies stays for good if it has been changed since, or if the file system keeps no times of birth. The package names it.

**Test.** `DebianPackageIT.aBackupThatIsNamedLikeACopyOf017Stays`.
