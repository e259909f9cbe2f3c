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
