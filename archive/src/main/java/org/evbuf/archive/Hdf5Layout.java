package org.evbuf.archive;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Provenance;

/**
 * Lays a batch out as HDF5: one row an event, one column a subdetector, and all payloads end to
 * end. archive/README.md describes the datasets, and readers depend on them.
 */
final class Hdf5Layout {
  static final int FORMAT_VERSION = 1;

  /** That of a file with {@link #TYPES}, whose states an older reader would take for damage. */
  static final int TYPED_FORMAT_VERSION = 2;

  static final byte PRESENT = 0;
  static final byte MISSING = 1;
  static final byte LEFT_OUT = 2;

  /** It was saved, but the file's stream doesn't need it, or its keep freed it. */
  static final byte NOT_KEPT = 5;

  // Only the files of a run with trigger types have this state, and this dataset.
  static final byte NOT_IN_TYPE = 6;
  static final String TYPES = "type";

  /** It was saved, but a dump's node lacks it, or an archiver could read no copy. */
  static final byte LACKING = 3;

  // Only a dump has this state, and this dataset.
  static final byte DAMAGED = 4;
  static final String UNCONFIRMED = "unconfirmed";

  /** Files of 0.6.0 and earlier lack this dataset. */
  static final String ROW_CHECKS = "row_crc32";

  /** Files of 0.16.0 and earlier lack this attribute. */
  static final String RUN_IDENTITY = "run_identity";

  // Only the files of a run with names have this dataset, and those of one with labels this
  // attribute.
  static final String NAMES = "subdetector_names";
  static final String LABELS = "labels";

  private static final ObjectWriter ASCII_JSON =
      Manifest.JSON.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  private final Hdf5Writer file;
  private final List<? extends Row> events;
  private final int columns;
  private final ByteBuf state;
  private final ByteBuf offset;
  private final ByteBuf length;
  private final ByteBuf crc32;
  private long dataBytes;

  private Hdf5Layout(Hdf5Writer file, List<? extends Row> events) {
    this.file = file;
    this.events = events;
    columns = events.get(0).grant().subdetectors();
    state = table(Byte.BYTES);
    offset = table(Long.BYTES);
    length = table(Integer.BYTES);
    crc32 = table(Integer.BYTES);
  }

  /** {@code flags} are further datasets by name, with a byte for each row. */
  static void write(Batch.Key key, List<? extends Row> rows, Map<String, byte[]> flags, Draft draft)
      throws IOException {
    Hdf5Writer file = new Hdf5Writer(draft);
    boolean typed = rows.stream().anyMatch(row -> row.grant().triggerType().isPresent());
    file.intAttribute("format_version", typed ? TYPED_FORMAT_VERSION : FORMAT_VERSION, true);
    file.intAttribute("run", (int) key.run(), false);
    file.textAttribute(RUN_IDENTITY, Provenance.nameOf(key.runIdentity()));
    file.textAttribute("stream", key.stream());
    Hdf5Layout layout = new Hdf5Layout(file, rows);
    layout.writeFragments(key.stream());
    layout.writeColumn("event", Long.BYTES, Grant::event);
    layout.writeColumn("filter_attempts", Integer.BYTES, Grant::filterAttempts);
    layout.writeColumn("archive_attempt", Integer.BYTES, Grant::attempt);
    layout.writeColumn("quarantined", Byte.BYTES, grant -> grant.quarantined() ? 1 : 0);
    layout.writeColumn("incomplete", Byte.BYTES, grant -> grant.incomplete().ordinal());
    layout.writeRowChecks();
    layout.writeResults();
    layout.writeTexts("streams", grant -> String.join(",", grant.streams()));
    if (typed) {
      layout.writeTexts(TYPES, Grant::type);
    }
    layout.write(rows.get(0).description());
    for (Map.Entry<String, byte[]> column : flags.entrySet()) {
      file.write(column.getValue());
      file.endDataset(column.getKey(), Byte.BYTES, rows.size());
    }
    file.finish();
  }

  private void writeColumn(String name, int elementBytes, ToLongFunction<Grant> field)
      throws IOException {
    ByteBuf value = zeros(Long.BYTES);
    for (Row event : events) {
      value.setLongLE(0, field.applyAsLong(event.grant()));
      file.write(Arrays.copyOf(value.array(), elementBytes));
    }
    file.endDataset(name, elementBytes, events.size());
  }

  private void writeRowChecks() throws IOException {
    ByteBuf checks = zeros(events.size() * Integer.BYTES).clear();
    for (int row = 0; row < events.size(); row++) {
      long event = events.get(row).grant().event();
      checks.writeIntLE(rowCrc32(event, state.nioBuffer(row * columns, columns)));
    }
    file.write(checks.array());
    file.endDataset(ROW_CHECKS, Integer.BYTES, events.size());
  }

  /** Covers what a fragment's own CRC can't: whose it is, and whether it is there. */
  static int rowCrc32(long event, ByteBuffer states) {
    CRC32 checksum = new CRC32();
    checksum.update(zeros(Long.BYTES).setLongLE(0, event).array());
    checksum.update(states);
    return (int) checksum.getValue();
  }

  private void writeResults() throws IOException {
    ByteBuf offsets = zeros(events.size() * Long.BYTES).clear();
    long bytes = 0;
    for (Row event : events) {
      offsets.writeLongLE(bytes);
      file.write(event.grant().result());
      bytes += event.grant().result().length;
    }
    endBytes("result_data", bytes);
    file.write(offsets.array());
    file.endDataset("result_offset", Long.BYTES, events.size());
    writeColumn("result_length", Integer.BYTES, grant -> grant.result().length);
    writeColumn("result_crc32", Integer.BYTES, grant -> crc32Of(grant.result()));
  }

  private void write(Description description) throws IOException {
    if (!description.labels().isEmpty()) {
      file.textAttribute(LABELS, ASCII_JSON.writeValueAsString(description.labels()));
    }
    if (!description.names().isEmpty()) {
      writeTexts(NAMES, description.names());
    }
  }

  private void writeTexts(String name, Function<Grant, String> field) throws IOException {
    writeTexts(name, events.stream().map(Row::grant).map(field).toList());
  }

  /** A row for each, filled up with zeros. */
  private void writeTexts(String name, List<String> texts) throws IOException {
    List<byte[]> rows = texts.stream().map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
    int width = rows.stream().mapToInt(row -> row.length).reduce(1, Math::max);
    for (byte[] row : rows) {
      file.write(Arrays.copyOf(row, width));
    }
    file.endDataset(name, Byte.BYTES, rows.size(), width);
  }

  private void endBytes(String name, long bytes) throws IOException {
    if (bytes == 0) {
      file.write(new byte[1]); // The format promises a spare byte.
    }
    file.endDataset(name, Byte.BYTES, Math.max(1, bytes));
  }

  static long crc32Of(byte[] value) {
    CRC32 checksum = new CRC32();
    checksum.update(value);
    return checksum.getValue();
  }

  private void writeFragments(String stream) throws IOException {
    Optional<BitSet> needed = neededBy(stream);
    Arrays.fill(state.array(), MISSING);
    for (int row = 0; row < events.size(); row++) {
      int firstCell = row * columns;
      for (int subdetector = 0; subdetector < columns; subdetector++) {
        if (!events.get(row).grant().readsOut(subdetector)) {
          state.setByte(firstCell + subdetector, NOT_IN_TYPE);
        }
      }
      for (int subdetector : events.get(row).grant().leftOut()) {
        state.setByte(firstCell + subdetector, LEFT_OUT);
      }
      for (int subdetector : events.get(row).grant().freed()) {
        state.setByte(firstCell + subdetector, NOT_KEPT);
      }
      boolean whole = needed.isEmpty() || events.get(row).grant().partial().isEmpty();
      events
          .get(row)
          .writeTo(
              (subdetector, found, value) -> {
                if (whole || needed.get().get(subdetector)) {
                  writeCell(firstCell + subdetector, found, value);
                } else {
                  state.setByte(firstCell + subdetector, NOT_KEPT);
                }
              });
    }
    endBytes("data", dataBytes);
    writeTable("state", Byte.BYTES, state);
    writeTable("offset", Long.BYTES, offset);
    writeTable("length", Integer.BYTES, length);
    writeTable("crc32", Integer.BYTES, crc32);
  }

  /** Nothing if the stream needs all. */
  private Optional<BitSet> neededBy(String stream) {
    return events.stream()
        .flatMap(event -> event.grant().partial().stream())
        .flatMap(partial -> partial.streams().stream())
        .filter(partial -> partial.name().equals(stream))
        .findFirst()
        .map(partial -> partial.needed(columns));
  }

  private void writeCell(int cell, byte found, byte[] value) throws IOException {
    state.setByte(cell, found);
    offset.setLongLE(cell * Long.BYTES, dataBytes);
    length.setIntLE(cell * Integer.BYTES, value.length);
    crc32.setIntLE(cell * Integer.BYTES, (int) crc32Of(value));
    file.write(value);
    dataBytes += value.length;
  }

  private void writeTable(String name, int elementBytes, ByteBuf table) throws IOException {
    file.write(table.array());
    file.endDataset(name, elementBytes, events.size(), columns);
  }

  private ByteBuf table(int elementBytes) {
    return zeros(events.size() * columns * elementBytes);
  }

  private static ByteBuf zeros(int bytes) {
    return Unpooled.wrappedBuffer(new byte[bytes]);
  }
}
