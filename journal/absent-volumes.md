# An output folder's volume is known by its mount point

**Problem.** An archiver makes its folders again if they are gone, since people move them away. With the volume unmounted it made them on the disk beneath, and [deleted 300 events](bugs/archive-beneath-a-volume.md) on the strength of that.

Only the last option was built.

| Option | Verdict |
|---|---|
| Never make `--out` | Breaks the manual's first command. And `--out` may be the mount point, which is always there |
| A marker file in the folder | Its absence can't tell an unmounted volume from a new folder, or from one that was renamed away |
| Pin the device number at the start | Misses a bind mount of the same disk, and every restart. An NFS volume gets a new number with each mount |
| **Mount points from fstab, and from a list of those that the user has written to** | Covers a running archiver, a restart, and a first start at boot. Another disk may be mounted in the same place |

**Cost.** A few reads of three small tables for each file. A volume that is retired needs its line removed, and the error says where.

**What it can't know** is a volume that no fstab lists, and that this user has never written to: its mount point is then a folder like any other. A container that loses its lists at each restart would be in that position each time, so [its first start is refused](bugs/container-forgets-its-volumes.md).
