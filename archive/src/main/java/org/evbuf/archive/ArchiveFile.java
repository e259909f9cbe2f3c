package org.evbuf.archive;

import io.jhdf.HdfFile;
import io.jhdf.api.Attribute;
import io.jhdf.api.Node;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.exceptions.HdfException;
import io.jhdf.nio.FileChannelFromSeekableByteChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.TriggerType;
import org.jspecify.annotations.Nullable;

/** Reads a file of {@link Hdf5Layout}, also after HDF5's tools have compressed it. */
final class ArchiveFile implements AutoCloseable {
  private static final Set<String> VALUES = Set.of("data", "result_data");

  final Path path;
  final long run;
  final long runIdentity;
  final int events;
  final int subdetectors;

  private final HdfFile file;
  private final DatasetWindow data;
  private final ByteBuffer event;
  private final ByteBuffer state;
  private final ByteBuffer offset;
  private final ByteBuffer length;
  private final ByteBuffer crc32;
  private final @Nullable ByteBuffer types;

  private ArchiveFile(Path path, HdfFile file) throws IOException {
    this.path = path;
    this.file = file;
    long version = attribute("format_version");
    if (version != Hdf5Layout.FORMAT_VERSION && version != Hdf5Layout.TYPED_FORMAT_VERSION) {
      throw new IOException(path + " was written by a later version of evbuf");
    }
    run = attribute("run");
    Attribute identity = file.getAttribute(Hdf5Layout.RUN_IDENTITY);
    runIdentity =
        identity == null
            ? Provenance.NO_IDENTITY
            : Provenance.identityNamed((String) identity.getData());
    events = dataset("state").getDimensions()[0];
    subdetectors = dataset("state").getDimensions()[1];
    data = new DatasetWindow(dataset("data"));
    event = table("event");
    state = table("state");
    offset = table("offset");
    length = table("length");
    crc32 = table("crc32");
    checkRows();
    checkTables(List.of("event", "state", "offset", "length", "crc32"));
    types = version == Hdf5Layout.TYPED_FORMAT_VERSION ? table(Hdf5Layout.TYPES) : null;
    checkTables(types == null ? List.of() : List.of(Hdf5Layout.TYPES));
  }

  /** What the layout itself rules out is checked in files without CRCs of their rows too. */
  private void checkRows() throws IOException {
    ByteBuffer checks =
        file.getChild(Hdf5Layout.ROW_CHECKS) == null ? null : table(Hdf5Layout.ROW_CHECKS);
    long dataBytes = 0;
    for (int row = 0; row < events; row++) {
      ByteBuffer states = state.slice(row * subdetectors, subdetectors);
      boolean sound =
          (row == 0 || Long.compareUnsigned(event(row - 1), event(row)) < 0)
              && (checks == null
                  || checks.getInt(row * Integer.BYTES) == Hdf5Layout.rowCrc32(event(row), states));
      for (int cell = row * subdetectors; cell < (row + 1) * subdetectors; cell++) {
        long at = offset.getLong(cell * Long.BYTES);
        int bytes = length.getInt(cell * Integer.BYTES);
        sound &=
            switch (state.get(cell)) {
              case Hdf5Layout.PRESENT, Hdf5Layout.LACKING, Hdf5Layout.DAMAGED -> at == dataBytes;
              case Hdf5Layout.MISSING,
                  Hdf5Layout.LEFT_OUT,
                  Hdf5Layout.NOT_KEPT,
                  Hdf5Layout.NOT_IN_TYPE ->
                  at == 0 && bytes == 0;
              default -> false;
            };
        dataBytes += bytes;
      }
      if (!sound) {
        throw new IOException(
            "the event number or the states of row %d are damaged in %s".formatted(row, path));
      }
    }
    // Tables that read as zeros would pass for those of empty fragments.
    if (Math.max(1, dataBytes) != dataset("data").getSize()) {
      throw new IOException("the fragments' lengths are damaged in " + path);
    }
  }

  static ArchiveFile open(Path path) throws IOException {
    return open(path, UnaryOperator.identity());
  }

  private static ArchiveFile open(Path path, UnaryOperator<FileChannel> wrapper)
      throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      ArchiveFile opened = new ArchiveFile(path, new HdfFile(wrapper.apply(channel)));
      channel = null;
      return opened;
    } catch (RuntimeException e) {
      throw new IOException(path + " is unfinished, is damaged, or is no archiver's file", e);
    } finally {
      if (channel != null) {
        channel.close();
      }
    }
  }

  /** Reads the whole file, and fails unless all of it matches its CRCs. Returns whose it is. */
  static Batch.Key requireIntact(Path path) throws IOException {
    // That channel can't be mapped. A mapping would keep a removed file's room until a collection.
    try (ArchiveFile file = open(path, FileChannelFromSeekableByteChannel::new)) {
      file.checkTables(file.file.getChildren().keySet());
      file.checkValues();
      return new Batch.Key(
          file.run, file.runIdentity, (String) file.file.getAttribute("stream").getData());
    } catch (RuntimeException e) {
      throw new IOException(path + " is unfinished or damaged", e);
    }
  }

  /** Values have CRCs of their own. Files of 0.13.0 and earlier have none of whole datasets. */
  private void checkTables(Collection<String> names) throws IOException {
    for (String name : names) {
      Node dataset = file.getChild(name);
      Attribute check = dataset.getAttribute(Hdf5Writer.DATASET_CHECK);
      if (check != null && !VALUES.contains(dataset.getName())) {
        CRC32 found = new CRC32();
        found.update(table(dataset.getName()));
        if (found.getValue() != ((Number) check.getData()).longValue()) {
          throw new IOException(
              "the dataset %s is damaged in %s".formatted(dataset.getName(), path));
        }
      }
    }
  }

  private long attribute(String name) {
    return ((Number) file.getAttribute(name).getData()).longValue();
  }

  /** Only this class gives raw bytes, where the interface widens each to an int. */
  private DatasetBase dataset(String name) throws IOException {
    DatasetBase dataset = (DatasetBase) file.getDatasetByPath(name);
    try {
      var unused = dataset.getFilters();
    } catch (HdfException unknownFilter) {
      throw new IOException(
          path
              + " is compressed with a filter that evbuf lacks, such as SZIP. Convert it with `h5repack -f GZIP=1`",
          unknownFilter);
    }
    return dataset;
  }

  private ByteBuffer table(String name) throws IOException {
    return dataset(name).getDataBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  long event(int row) {
    return event.getLong(row * Long.BYTES);
  }

  /** None in a run without types. */
  Optional<TriggerType> type(int row) {
    if (types == null) {
      return Optional.empty();
    }
    int width = types.limit() / events;
    String name =
        StandardCharsets.US_ASCII.decode(types.slice(row * width, width)).toString().trim();
    BitSet its = subdetectorsIn(row, Hdf5Layout.NOT_IN_TYPE);
    its.flip(0, subdetectors);
    return name.isEmpty() ? Optional.empty() : Optional.of(TriggerType.of(name, its));
  }

  BitSet subdetectorsIn(int row, byte wanted) {
    BitSet found = new BitSet();
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      found.set(subdetector, state.get(row * subdetectors + subdetector) == wanted);
    }
    return found;
  }

  private int crc32(int row, int subdetector) {
    return crc32.getInt((row * subdetectors + subdetector) * Integer.BYTES);
  }

  /** Reads every fragment and result, and fails at one that doesn't match its CRC. */
  private void checkValues() throws IOException {
    for (int row = 0; row < events; row++) {
      for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
        var unused = fragment(row, subdetector);
      }
    }
    // The earliest files have no results.
    if (file.getChild("result_data") != null) {
      checkResults();
    }
  }

  private void checkResults() throws IOException {
    DatasetWindow results = new DatasetWindow(dataset("result_data"));
    ByteBuffer lengths = table("result_length");
    ByteBuffer crcs = table("result_crc32");
    long start = 0;
    for (int row = 0; row < events; row++) {
      start += checked(results, start, lengths.getInt(), crcs.getInt(), row).length;
    }
  }

  /** One that is absent has no bytes. */
  byte[] fragment(int row, int subdetector) throws IOException {
    int cell = row * subdetectors + subdetector;
    long start = offset.getLong(cell * Long.BYTES);
    return checked(data, start, length.getInt(cell * Integer.BYTES), crc32(row, subdetector), row);
  }

  private byte[] checked(DatasetWindow values, long start, int bytes, int crc, int row)
      throws IOException {
    byte[] value;
    try {
      value = values.read(start, bytes);
    } catch (RuntimeException e) {
      throw new IOException(damaged(row), e);
    }
    if ((int) Hdf5Layout.crc32Of(value) != crc) {
      throw new IOException(damaged(row));
    }
    return value;
  }

  private String damaged(int row) {
    return "event %s is damaged in %s".formatted(Long.toUnsignedString(event(row)), path);
  }

  @Override
  public void close() {
    // The library's own close fails for a file that it was given as a channel.
    file.getHdfBackingStorage().close();
  }
}
