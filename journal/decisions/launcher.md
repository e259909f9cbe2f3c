# The launcher

## The problem

`./evbuf` must build when it has to and otherwise start at once. A rebuild must not break nodes that
run from the old jars, a built tree must work after being copied to a machine without Maven, and the
tarball needs the same JVM flags.

## What decides a rebuild

- File times (`find -newer`) are the usual way, but a copy scrambles them, and a deleted source has none.
- The git commit is missing from a copy, and says nothing of edits.
- A checksum of the sources' contents has neither fault. With the second shell it costs 0.1 s a command.

The checksum names the build's folder, so a new build never overwrites a jar that is in use. That
folder is the release tarball, unpacked: every use of `./evbuf` tries the package, and the flags are
written once, in `bin/evbuf`.

## Start-up time

`get` of one fragment, the mean of 8 by `hyperfine`, on Java 17 and a busy 32-core machine:

| | Wall | CPU |
|---|---|---|
| Plain `java` | 637 ms | 1,511 ms |
| C1 alone, serial collector | 492 ms | 799 ms |
| And recorded classes (`bin/evbuf`) | 369 ms | 618 ms |
| And the checksum (`./evbuf`) | 467 ms | 768 ms |

Recording gained less than expected: picocli's 172 classes still load from its jar on Java 17. The
classes are recorded by the first real command and not by the build, because a record suits only
one JVM, and because `--help` loads none of the client. The first version let `run open --help` make
the record, which came to 3 MB instead of 10.

## Knowing one's own nodes

`cluster stop` finds nodes by their command lines, which hold the folder's real path. Files of process
ids were rejected: after a reboot they name someone else's processes.

A node's heap follows from its capacity, so the launcher first asks a short JVM for the flags. A test
of a failed `cluster start` found two processes left over, most likely that JVM and its subshell,
orphaned when their launcher was stopped. Now `cluster start` works the flags out itself, which also
saves a JVM for each node.
