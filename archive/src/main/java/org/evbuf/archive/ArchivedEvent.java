package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Where a replay finds an event's fragments. The dumps of two nodes may each have only some. */
final class ArchivedEvent {
  /** The fragments to take from one row. */
  record Part(Path file, int row, BitSet subdetectors) {}

  final long number;
  final List<Part> parts = new ArrayList<>();
  private final int subdetectors;
  private final BitSet present = new BitSet();
  private final BitSet saved = new BitSet();

  ArchivedEvent(long number, int subdetectors) {
    this.number = number;
    this.subdetectors = subdetectors;
  }

  /** Fails if the row contradicts an earlier one. Other files are read through the source. */
  void add(ArchiveFile file, int row, ReplaySource source) throws IOException {
    BitSet here = file.subdetectorsIn(row, Hdf5Layout.PRESENT);
    saved.or(file.subdetectorsIn(row, Hdf5Layout.LACKING));
    saved.or(file.subdetectorsIn(row, Hdf5Layout.DAMAGED));
    for (Part other : parts) {
      // CRCs won't do, as fragments that end in their own all share one.
      for (int subdetector : other.subdetectors.stream().filter(here::get).toArray()) {
        byte[] value = source.open(file.path).fragment(row, subdetector);
        if (!Arrays.equals(value, source.open(other.file).fragment(other.row, subdetector))) {
          throw new IOException(
              "subdetector %d of event %s has one value in %s, and another in %s: replay each into a run of its own"
                  .formatted(subdetector, Long.toUnsignedString(number), other.file, file.path));
        }
      }
    }
    BitSet added = (BitSet) here.clone();
    added.andNot(present);
    present.or(here);
    saved.or(here);
    if (added.isEmpty()) {
      return;
    } else if (here.equals(present)) {
      parts.clear();
    }
    parts.add(new Part(file.path, row, parts.isEmpty() ? here : added));
  }

  boolean isWhole() {
    return present.cardinality() == subdetectors;
  }

  /** Whether a fragment was saved in the buffer, and no file has it intact. */
  boolean lacksSavedFragment() {
    return !saved.equals(present);
  }
}
