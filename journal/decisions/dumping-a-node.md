# A dump is an archive, read one group at a time

**Problem.** A salvage used to discard the replicas that it didn't choose, and the loser of two histories could only be wiped. Nothing could get events out of a data file without a cluster around it.

| Question | Chosen | Not chosen |
|---|---|---|
| Format | The archiver's, with two more states and one more dataset. The manual's reader and the replay work on it | One of its own: every user would need a second reader |
| Loading | One group at a time, replaying the log for each. The heap holds one index, and a damaged checkpoint costs one group | All at once, as `inspect` does: one bad block would give no events at all |
| Unapplied entries | Puts are applied. Keeps and deletes are laid over the result by their tokens, and free nothing | Applying all: a delete that never committed would drop a payload. Applying none: see the count below |
| A damaged payload | Written as it was read, under a state of its own. `--release` then needs `--accept-damage` | Leaving it out: after the release, one flipped bit would have cost the whole fragment |
| Deleted events | Spans in a CSV file for each group, written as a stream | Rows of HDF5: a long run has a billion |
| Refused puts that are still in the log | Left out | They were never saved, and a conflicting one would be a wrong value |

**What it broke.** The replay took each event from the first file that had it, since an archiver's copies are equal. Two nodes' dumps are not: each lacks its late copies.
So the replay now joins an event's rows (`ArchivedEvent`), refuses two values for one key, and fails if a saved fragment is in no file.

**Trial.** Three 0.9.1 nodes were killed together, under puts, keeps and deletes, after 300,649 saved fragments of 2 KB. Each was dumped with a heap of 96 MB, and read with h5py.

| Node | Payload | Lacking fragments | Events with unapplied entries | Time |
|---|--:|--:|--:|--:|
| 0 | 342 MiB | 104,741 | 31 | 21 s |
| 1 | 430 MiB | 58,127 | 17 | 23 s |
| 2 | 372 MiB | 88,591 | 25 | 21 s |

Each pair of dumps had every saved fragment of an undeleted event, all 839 keeps and all 418 deletes, and listed no delete that hadn't been sent.

**Left.** That is 18 MiB/s on a busy machine, or half an hour for 35G, with one direct read for each fragment. A damaged head in the log ends the dump's view of the log there.
Reading back may be served from the page cache, so it finds a wrong or absent file, but not a disk that lies about a sync.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

The account's columns are `run`, `first_event`, `last_event`, `subdetector` and `fate`:

| Fate | Meaning |
|---|---|
| `lacking` | The fragment was saved, but this node had yet to fetch it. |
| `damaged` | Its bytes are wrong. The file has them as they were read, and readers skip them. |
| `finished` | These events were deleted, archived or discarded. Runs that are closed and long drained are not listed. |
| `maybe-finished` | Some of them may have been. |

A node's newest events often lack fragments. So dump every node that you have into one folder, and replay each run's folder. The replay fails, after putting the rest, if a saved fragment is in no file.
A dump also has the events that the cluster has finished since the node stopped.
