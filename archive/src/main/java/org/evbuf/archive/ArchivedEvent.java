package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Where a replay finds an event's fragments. The dumps of two nodes may each have only some. */
final class ArchivedEvent {
  /** The fragments to take from one row. */
  record Part(Path file, int row, BitSet subdetectors) {}

  final long number;
  final List<Part> parts = new ArrayList<>();
  private final int[] crcs;
  private final BitSet present = new BitSet();
  private final BitSet saved = new BitSet();

  ArchivedEvent(long number, int subdetectors) {
    this.number = number;
    crcs = new int[subdetectors];
  }

  /** Fails if the row contradicts an earlier one. */
  void add(ArchiveFile file, int row) throws IOException {
    BitSet here = file.subdetectorsIn(row, Hdf5Layout.PRESENT);
    BitSet added = new BitSet();
    for (int subdetector : here.stream().toArray()) {
      if (!present.get(subdetector)) {
        added.set(subdetector);
        crcs[subdetector] = file.crc32(row, subdetector);
      } else if (crcs[subdetector] != file.crc32(row, subdetector)) {
        Part other =
            parts.stream()
                .filter(part -> part.subdetectors.get(subdetector))
                .findFirst()
                .orElseThrow();
        throw new IOException(
            "subdetector %d of event %s has one value in %s, and another in %s: replay each into a run of its own"
                .formatted(subdetector, Long.toUnsignedString(number), other.file, file.path));
      }
    }
    present.or(here);
    saved.or(here);
    saved.or(file.subdetectorsIn(row, Hdf5Layout.LACKING));
    saved.or(file.subdetectorsIn(row, Hdf5Layout.DAMAGED));
    if (added.isEmpty()) {
      return;
    } else if (here.equals(present)) {
      parts.clear();
    }
    parts.add(new Part(file.path, row, parts.isEmpty() ? here : added));
  }

  boolean isWhole() {
    return present.cardinality() == crcs.length;
  }

  /** Whether a fragment was saved in the buffer, and no file has it intact. */
  boolean lacksSavedFragment() {
    return !saved.equals(present);
  }
}
