package org.evbuf.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.net.Digests;

/** Where a replay finds an event's fragments. The dumps of two nodes may each have only some. */
final class ArchivedEvent {
  /** The fragments to take from one row. */
  record Part(Path file, int row, BitSet subdetectors) {}

  final long number;
  final Optional<TriggerType> type;
  final List<Part> parts = new ArrayList<>();
  private final int subdetectors;

  /** Only if several files have the event. */
  private final long[] hashes;

  private final BitSet present = new BitSet();
  private final BitSet saved = new BitSet();

  ArchivedEvent(long number, Optional<TriggerType> type, int subdetectors, boolean repeated) {
    hashes = new long[repeated ? subdetectors : 0];
    this.number = number;
    this.type = type;
    this.subdetectors = type.map(its -> its.subdetectors().cardinality()).orElse(subdetectors);
  }

  /** Fails if the row contradicts an earlier one. */
  void add(ArchiveFile file, int row) throws IOException {
    if (hashes.length > 0 && !file.type(row).equals(type)) {
      throw new IOException(
          "event %s has another type in %s than in an earlier file: replay each into a run of its own"
              .formatted(Long.toUnsignedString(number), file.path));
    }
    BitSet here = file.subdetectorsIn(row, Hdf5Layout.PRESENT);
    saved.or(file.subdetectorsIn(row, Hdf5Layout.LACKING));
    saved.or(file.subdetectorsIn(row, Hdf5Layout.DAMAGED));
    if (hashes.length > 0) {
      for (int subdetector : here.stream().toArray()) {
        compare(file, row, subdetector);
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

  /** By SHA-256, as two different values can have one CRC and one XXH3. */
  private void compare(ArchiveFile file, int row, int subdetector) throws IOException {
    byte[] value = file.fragment(row, subdetector);
    long hash = ByteBuffer.wrap(Digests.hash(value)).getLong();
    if (present.get(subdetector) && hashes[subdetector] != hash) {
      Part other =
          parts.stream()
              .filter(part -> part.subdetectors.get(subdetector))
              .findFirst()
              .orElseThrow();
      throw new IOException(
          "subdetector %d of event %s has one value in %s, and another in %s: replay each into a run of its own"
              .formatted(subdetector, Long.toUnsignedString(number), other.file, file.path));
    }
    hashes[subdetector] = hash;
  }

  boolean isWhole() {
    return present.cardinality() == subdetectors;
  }

  /** Whether a fragment was saved in the buffer, and no file has it intact. */
  boolean lacksSavedFragment() {
    return !saved.equals(present);
  }
}
