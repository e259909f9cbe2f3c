# An archive's folder is known by a marker on its volume

[The last section](#every-folder-has-a-marker) is today's rule. The others are the three that it replaced.

**Problem.** An archiver makes its folders again if they are gone, since people move them away. With the volume unmounted it made them on the disk beneath, and [deleted 300 events](../bugs/archive-beneath-a-volume.md) on the strength of that.

Only the last option was built.

| Option | Verdict |
|---|---|
| Never make `--out` | Breaks the manual's first command. And `--out` may be the mount point, which is always there |
| A marker file in the folder | Its absence can't tell an unmounted volume from a new folder, or from one that was renamed away |
| Pin the device number at the start | Misses a bind mount of the same disk, and every restart. An NFS volume gets a new number with each mount |
| **Mount points from fstab, and from a list of those that the user has written to** | Covers a running archiver, a restart, and a first start at boot. Another disk may be mounted in the same place |

**Cost.** A few reads of three small tables for each file. A volume that is retired needs its line removed, and the error says where.

## What is mounted there

A bind mount puts something at the mount point whether or not the volume is there, so [300 events were lost again](../bugs/bind-mount-hides-an-absent-volume.md). The other options were only reasoned.

| Option | Verdict |
|---|---|
| Compare the device with fstab's | A container's fstab names none, and names of disks change at a reboot |
| Refuse a mount of the same device as the one beneath | Mends systemd's case alone. A container has its own root |
| A marker file at the top of each bound folder | Sure, but someone must make it by hand in a new container, and on every volume that is in use or read-only |
| The inode number of the mount point | Differs from machine to machine, so an image's fstab can't hold it |
| **The folder of its file system that the mount shows, from `mountinfo`** | What an absent volume leaves is a folder inside another file system, and never a whole one. So a whole one always does, and a folder only if its line names it |

A folder that is bound onto itself brings no volume, and is no longer listed. Before, an archiver that had run as a service could not be started by hand. A subvolume of btrfs counts as a whole file system.

The same table tells under which other paths a folder lies. If one of those passes a listed mount point, the folder is beneath that volume. This catches a bind mount whose source's volume is absent, or came only after it.

At first a bind mount's line in fstab took any folder, and kept its mount point out of the lists. With a source that fstab doesn't mount, such as a pool of ZFS, 300 of 300 events were still lost. Such a mount is now listed like any other.

**Cost.** Older lists and lines name no folder, so whoever binds one is refused once, and told the line to add.

## A marker in place of the path

Two disks can have a folder of one path, and NFS names no folder at all. So [300 of 300 events were lost a third time](../bugs/folder-of-the-same-path-passes.md). Rejecting the marker for its one manual step had been the wrong guess: the rule about paths came to need a manual line in fstab anyway, and a harder one. That rule is in `9e6de39c`. The other options were only reasoned.

| Option | Verdict |
|---|---|
| The archiver makes the marker at its first start | A first start without the volume marks the folder beneath, and in a container every start looks like the first |
| A folder that has an archiver's files counts | Spares the upgrade step, but the folders beneath that 0.16.0 wrote to have such files too |
| Every `--out` needs a marker, and fstab and the lists go | One rule, and no limit left. But the manual's first command and every plain disk would need the step |
| Name the network file systems that need one | One that is missing from the list would pass |
| **An operator marks each mount that isn't a whole file system on a device, in memory or of ZFS** | Plain disks need nothing. fstab and the lists say only that something must be mounted |

The option `x-evbuf.folder`, and the merging of what fstab and the lists said of it, are gone. The search for other paths to a folder stays, as it lets `evbuf mark-volume` refuse on a host what a container can't see.

**Cost.** One command for each bind mount of a folder and each network mount, a home on NFS included.

At first one case was weaker. A bound folder keeps its marker when a whole volume takes its place, and passed again whenever that volume was absent. So a list says where it has seen a whole volume, and no folder does there. Where only fstab names the mount point, as in a container, the old marker must still be removed by hand.

## Every folder has a marker

Testers of 0.17.0 got past fstab and the lists [in four ordinary set-ups](../bugs/lists-of-volumes-have-gaps.md). Each time, what said that a volume was due lay somewhere else, and could be absent, stale or another process's. Sparing plain disks one command had been the wrong guess for three releases.

So a folder passes only if it has a marker, and fstab and the lists are gone. `Volumes` is the one check of writers and readers. The options below were reasoned, and the chosen ones were tried with real mounts.

| Question | Rejected | Chosen |
|---|---|---|
| How does the command know that the volume is there? | Failing on a second run, as backup tools do: a start script ignores that. Asking fstab: the old gaps | The operator names the mount point, which is never suggested. Where the mount proves nothing, a code that fits one folder at one moment |
| May the marker lie further up? | Anywhere in the mount: [a file server's disk may lie between](../bugs/advised-marker-lies-above-the-volume.md) | Only above a run's or stream's folder |
| How is a copy told from the original? | The path: a container has another. The inode alone: FUSE renumbers at each mount. The change time alone: `chown` sets it | The inode or the change time, and on a local disk also the path within its file system |
| How is a stream's own volume missed? | Its marker alone: the folder beneath has none, like any plain one | The marked folder above has a register of its volumes, with their markers' ids |
| And one that was never mounted? | A marker in every stream's folder: it gets in the way of every `rmdir` and listing | The register also has the folders that evbuf made. Any other without an archive's files may be a mount point |
| What of an earlier archive at the same path? | An id in every command line: sure, but in each of `--out`, `--move-to` and a replay's paths, and whoever types one copies it from the folder in sight. The cluster remembers it: a mover and a dump have none | Marking takes its marker away, looking beneath the mounts from a namespace of its own. A running process never goes back to an older marker. [One case is left](../bugs/marked-volume-covers-a-marked-folder.md) |

A file is renamed and synced through descriptors that lead down from the marked folder, whose marker is read through the same one. That replaced the open file that pinned a mount's id, and [ended the missed sync](../bugs/covered-volume-misses-a-sync.md).

An archiver whose `mkdir`, `fsync` and renames were each slowed by 5 ms had its volume unmounted or covered 715 times in a minute, and then a stream's volume 696 times. All 981 and 895 events were on their volumes.

**What failed.** The marker was first a `.json` file, which a reader took for a manifest.

**Cost.** One command for each archive, destination and dump folder, and for each run's or stream's volume. Kept events wait until then. A renamed or copied archive needs it again, also to be replayed. Each new run's or stream's folder takes an empty file and two syncs. A `--move-only` over 10,000 empty folders took 15 s, against 7 s before, in one run each on a busy machine. `scan`, `read` and `credentials` no longer look for volumes: they delete nothing.
