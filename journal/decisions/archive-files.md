# Archive files are flat tables, written front to back

The archiver deletes events on the strength of a file, and must run with only a JRE. That rules out
the HDF Group's JNI binding and leaves jHDF, whose writer calls itself alpha. Reading its source
(0.13.0) before using it showed three things:

- For contiguous datasets it ignores the count that `FileChannel.write` returns. A full disk gives a
  short write first, so if space is freed before the next write, the file has a hole and no error.
- `close()` skips closing the channel when a write fails, so a deleted partial file would keep its
  space until a garbage collection.
- It takes a dataset's type from element 0, so it can't write an empty one.

The options were to read every file back and compare, or to let jHDF write to an in-memory file
system (Jimfs) and copy the image out with the JDK. Reading back catches the hole but not the open
file. Jimfs removes both, at the price of one more copy of each file in the heap and of Guava as a
dependency. We chose Jimfs, which was a mistake: the fragments, one array of them and the image
made three copies, and one event of 400 MiB killed every archiver with a heap of 768 MiB. jHDF also marks
fill values as undefined, so `h5repack` couldn't compress the files.

jHDF can't stream a dataset. Patching its output would take as much knowledge of the format as writing the few
structures that we use, so the archiver now writes them itself, in about 200 lines, and needs neither library.
The tests read the files with h5py and rewrite them with `h5repack`. The rate went from 162 to 181 MB/s, which on
a busy machine shows only that it is no slower.

A dataset for each fragment would be 40,000 object headers a second at the required rate, and jHDF
can't write variable-length or compound types. So payloads lie end to end in one dataset, with event
by subdetector tables beside it. A `state` table tells empty from missing.

The checksum is CRC-32 rather than the XXH3 that guards a fragment up to the archiver, because
Python's standard library has it. Fragments that end in their own CRC all share one value, which
matters when comparing two values but not when looking for damage.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Flag | Default | Meaning |
|---|---|---|
| `--file-size` | `128M` | Once it holds this much in all streams together, it writes the largest. At most `512M`. |
| `--file-time` | `5s` | The longest that an event waits for its file to fill. At most `300s`. While the busy signal says that the buffer is full, a second without a new event ends the wait. |

An archiver's heap may grow to half the machine's or container's memory. Files are smaller unless that is four times their size plus 256 MiB.
An event above 20 MiB is copied a page at a time, into a file of its own, while other files go on. On a slow link, each page of 4 MiB must come within `--timeout`. In Java it is
`org.evbuf.archive.Archiver`.

With `--move-to`, an archiver also moves every archive file in its folder, whichever archiver wrote it. It copies a file, syncs the copy, compares the two, and only then removes the first.
A file that can't be moved stays, is logged, and is tried again every 10 s. So does any other `.h5` file, and one that lacks its end, as while it is copied in. With `--move-only` it needs no cluster: it moves what is there and exits, with 1 if any file is left.
A mover that is killed may leave a file named `*.leaving`, which the next one takes.

| What happens | What follows |
|---|---|
| An archiver is killed or frozen | Its leases end within 15 s, and any archiver takes the events. Those that it had stored but not yet deleted are repeated. |
| Its disk is full or failing | It logs the error, removes the file, gives the events back and tries again every 2 s. Meanwhile other archivers take them, or they stay in the buffer. |
| Its disk hangs | After 30 s from the file's last read, and a second more for each 4 MiB of it, it logs that and gives all its events back. It claims none until the file has ended, which may then repeat its events. |
| One stream's folder can't be written or synced | That stream's events stay in the buffer, and the rest go on. Their other streams get them once from each archiver. |
| The cluster is unreachable | It writes what it holds and keeps trying. Events that it couldn't delete are repeated if another archiver takes them. |
| An event can't be read | It logs the event, which stays in the buffer. Others go on meanwhile. |
