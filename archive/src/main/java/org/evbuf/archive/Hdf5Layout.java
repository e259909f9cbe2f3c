package org.evbuf.archive;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import io.jhdf.api.DatasetCreationOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;

/**
 * Lays a batch out as HDF5: one row an event, one column a subdetector, and all payloads end to
 * end. docs/archiving.md describes the datasets, and readers depend on them.
 */
final class Hdf5Layout {
  private static final int FORMAT_VERSION = 1;
  private static final byte PRESENT = 0;
  private static final byte MISSING = 1;
  private static final byte LEFT_OUT = 2;
  private static final DatasetCreationOptions UNSIGNED =
      DatasetCreationOptions.builder().unsigned().build();

  private Hdf5Layout() {}

  /**
   * jHDF ignores short writes and leaves its file open after a failed one, both of which a full
   * disk causes. So it only ever writes to memory.
   */
  static void write(Batch batch, OutputStream out) throws IOException {
    try (FileSystem memory = Jimfs.newFileSystem(Configuration.unix())) {
      Path image = memory.getPath("/image.h5");
      try (WritableHdfFile file = HdfFile.write(image)) {
        file.putAttribute("format_version", FORMAT_VERSION);
        file.putAttribute("run", (int) batch.key().run(), true);
        file.putAttribute("stream", batch.key().stream());
        List<Event> events = batch.events();
        putEvents(file, events.stream().map(Event::grant).toList());
        putFragments(file, events);
      }
      Files.copy(image, out);
    }
  }

  private static void putEvents(WritableHdfFile file, List<Grant> grants) {
    file.putDataset("event", grants.stream().mapToLong(Grant::event).toArray(), UNSIGNED);
    file.putDataset(
        "filter_attempts", grants.stream().mapToInt(Grant::filterAttempts).toArray(), UNSIGNED);
    file.putDataset(
        "archive_attempt", grants.stream().mapToInt(Grant::attempt).toArray(), UNSIGNED);
    file.putDataset("quarantined", bytes(grants, grant -> grant.quarantined() ? 1 : 0), UNSIGNED);
    file.putDataset("incomplete", bytes(grants, grant -> grant.incomplete().ordinal()), UNSIGNED);
  }

  private static byte[] bytes(List<Grant> grants, Function<Grant, Integer> field) {
    byte[] column = new byte[grants.size()];
    for (int row = 0; row < column.length; row++) {
      column[row] = field.apply(grants.get(row)).byteValue();
    }
    return column;
  }

  private static void putFragments(WritableHdfFile file, List<Event> events) {
    int rows = events.size();
    int columns = events.get(0).grant().subdetectors();
    byte[][] state = new byte[rows][columns];
    long[][] offset = new long[rows][columns];
    int[][] length = new int[rows][columns];
    int[][] crc32 = new int[rows][columns];
    long payloadBytes = events.stream().mapToLong(Event::payloadBytes).sum();
    // jHDF can't write a dataset of no elements.
    byte[] data = new byte[Math.toIntExact(Math.max(1, payloadBytes))];
    int end = 0;
    for (int row = 0; row < rows; row++) {
      Arrays.fill(state[row], MISSING);
      for (int subdetector : events.get(row).grant().leftOut()) {
        state[row][subdetector] = LEFT_OUT;
      }
      for (Fragment fragment : events.get(row).fragments()) {
        byte[] value = fragment.value();
        CRC32 checksum = new CRC32();
        checksum.update(value);
        state[row][fragment.subdetector()] = PRESENT;
        offset[row][fragment.subdetector()] = end;
        length[row][fragment.subdetector()] = value.length;
        crc32[row][fragment.subdetector()] = (int) checksum.getValue();
        System.arraycopy(value, 0, data, end, value.length);
        end += value.length;
      }
    }
    file.putDataset("state", state, UNSIGNED);
    file.putDataset("offset", offset, UNSIGNED);
    file.putDataset("length", length, UNSIGNED);
    file.putDataset("crc32", crc32, UNSIGNED);
    file.putDataset("data", data, UNSIGNED);
  }
}
