# The package deletes a release that a container has mounted

Status: fixed

**Found by** the tester of sources and the package, a model.

**How it showed.** A server ran with `/opt/evbuf` bound into its container. Two installations, or a removal, deleted its release, and it could not restart a crashed node.

**Cause.** `relink` looked for the copy's name among open files, but `/proc` spells their paths as the process's own mount does.

**Fix.** A process also uses a copy if that, or a part of it, is the root of one of its mounts. This covers programs that have nothing open yet, which comparing inodes would not.

**Cost.** A bind mount that nobody uses keeps its release too.

**Test.** `DebianPackageIT.aReleaseStaysWhileAContainerHasItMounted`.
