# What the code assumes of its libraries

**Problem.** The [first review](review.md) judged Netty, the JDK, Linux, Redis and HDF5 from memory. This one read their
sources, and ran whatever could be run.

| Source | Version |
|---|---|
| `netty-transport` | The sources jar of 4.2.21, as in the poms |
| Netty's buffers, `SslHandler`, `RedisDecoder` | The 4.2 branch just after 4.2.7, since no later source was to be had; the experiments ran on 4.2.21 |
| `FileChannelImpl`, `IOUtil` | OpenJDK 17.0.21. The native half was not read |
| jHDF | The sources jar of 0.13.0 |
| Linux | `fsync(2)` and `rename(2)` of man-pages 6.03. No kernel source of a current version |

## Mismatches

| Assumed | In fact | Shown by | Change |
|---|---|---|---|
| The common pool is free for TLS key exchanges | It belongs to the program around the client. A worker that keeps it busy opens no link | `TransportTest` | Threads of their own |
| Any Redis client connects | ioredis sends `INFO` first, and gives up on an error | ioredis 6.2 | The gateway answers `INFO` |
| A file may be closed, and synced through a new descriptor | A write-back error is promised only to descriptors that were open at the time. The archiver deletes events on the strength of that sync | `fsync(2)` alone; no failing disk was tried | One descriptor writes and syncs |
| Every writable folder above a node's data can be synced | A file system may have no `fsync` for folders, and the node then stopped with "Invalid argument" | A tmpfs mounted under a procfs, as root | Syncing stops at the mount point |

## What held

| Assumption | How it was checked |
|---|---|
| `force` can't return normally on a channel that was closed meanwhile | It has an early `return`, but its `finally` then throws |
| Direct I/O wants the position, length and address aligned, and copies nothing then | Source; `FileDisk` checks all three first |
| Netty hands on the very buffer that `ReadSizer` gave it, releases it after an empty read, and stops reading when auto-read goes off | Source of the read loop |
| The loop runs its tasks after its reads | Source. 4.2.21 has an I/O ratio, which is off by default |
| With auto-read off, `SslHandler` reads on only until it has one record to deliver | Source |
| A TLS link outlives its keys. The JDK replaces them every 137 GB, which no test reaches | With `jdk.tls.keyLimits` at 256 KiB, `TransportTest` passed through over 500 updates on Java 17 and on 25. At 1 MiB, the C++ and Python examples ran through a gateway on a secured cluster |
| Stock clients connect with their defaults | redis-py 7.4, node-redis 6.4, Jedis 8.0, Lettuce 7.9, and redis-cli |
| A rename is atomic, but durable only once its folder is synced; `fdatasync` suffices inside a file whose size is fixed | The manual pages |
| jHDF ignores short writes, and leaves its file open after a failure | Source |
| HDF5's own library reads the files | `h5dump`, `h5repack` and `h5diff` of 1.10.8, and h5py on 2.0.0 |

## Wrong guesses

- In the source at hand, `RedisDecoder` buffers a length without bound until its line ends. 4.2.21 closes such a connection.
- The gateway uses Netty's adaptive allocator, which [cost the links dearly](../decisions/link-buffers.md) on Java 25. Here it doesn't:
  300,000 warm puts took 2.1 s of CPU with it, and 2.3 s with the pooled one.

## The two limits stay

**A rollback with no witness.** One replica is down, the other two commit, one of those is rolled back and the other stops. The
two that are left look exactly like a group whose third member is dead, and which must recover unaided. Any rule that saves the
first case wedges the second. The simulator shows the loss. It takes only the *witnesses* to be away, and not every peer.
Making a witness sync a mark before relying on it would close the 150 ms window, but puts a second sync in a row into every commit.

**Rot in the last batch.** A restarted replica could hold back its vote until it has heard every voter's log, or a second has
passed. That helps only if the machine with the good copy boots last, and yet within that second: if it is among the first
two, it wins anyway. A wait long enough for a machine to boot would delay every restart beside a dead node by as much.

## Reading for bugs

The Raft core, the store, the event machine and the client's retries were read again, and no way to lose an acknowledged
fragment or to finish an event twice turned up. Salvage, which gives up the promises, chooses its heir imperfectly:

- A learner that is one entry ahead of a whole replica inherits, and drops the payloads that it has yet to fetch. Neither is
  always the better heir, but the learner goes on fetching, so the command now says to wait.
- Reports carry a replica's present term, not that of its last entry. So a deposed owner's uncommitted tail can outrank a
  shorter, newer log. That takes two survivors and a loss just after an election, and was left.

## Repeated code

Of the 165 pairs of places that share six lines, three are the same to the letter: two argument lists and a test's stub. Of the
rest, those that looked like logic were read, and the others are declarations of fields, options and constructors. None
was worth merging.
