package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.StoredEvent;

/** Writes a stopped node's events as an archive. It holds one payload at a time. */
public final class Dump {
  private static final long FILE_BYTES = 64 << 20;

  /** Writes the text of an account. */
  public interface Account {
    /** Leaves the writer open. */
    void writeTo(Writer out) throws IOException;
  }

  private record StoredRow(StoredEvent event) implements Row {
    @Override
    public Grant grant() {
      return event.grant();
    }

    @Override
    public long payloadBytes() {
      return event.payloadBytes();
    }

    @Override
    public void writeTo(Sink sink) throws IOException {
      for (int subdetector : event.saved()) {
        StoredEvent.Copy copy = event.read(subdetector);
        byte state =
            switch (copy.condition()) {
              case INTACT -> Hdf5Layout.PRESENT;
              case LACKING -> Hdf5Layout.LACKING;
              case DAMAGED -> Hdf5Layout.DAMAGED;
            };
        sink.accept(subdetector, state, copy.value());
      }
    }
  }

  private final ArchiveFolder folder;
  private final List<Path> files = new ArrayList<>();
  private final Map<Path, Long> accountCrcs = new LinkedHashMap<>();

  /** Makes the folder if need be. It may hold other dumps. */
  public Dump(Path out) throws IOException {
    folder = new ArchiveFolder(out);
    folder.keepPrivate();
  }

  /** Returns once they are durable. Each run's must be in the order of their numbers. */
  public void add(Collection<? extends StoredEvent> events) throws IOException {
    Map<Batch.Key, List<StoredRow>> streams = new LinkedHashMap<>();
    for (StoredEvent event : events) {
      for (Batch.Key key : streamsOf(event)) {
        streams.computeIfAbsent(key, first -> new ArrayList<>()).add(new StoredRow(event));
      }
    }
    for (Map.Entry<Batch.Key, List<StoredRow>> stream : streams.entrySet()) {
      for (Iterator<StoredRow> rows = stream.getValue().iterator(); rows.hasNext(); ) {
        store(stream.getKey(), nextFile(rows));
      }
    }
  }

  private static List<Batch.Key> streamsOf(StoredEvent event) {
    return switch (event.progress()) {
      case FILLING -> List.of(Batch.Key.of(event.grant(), "_filling"));
      case UNFILTERED -> List.of(Batch.Key.of(event.grant(), "_unfiltered"));
      case KEPT -> Batch.Key.allOf(event.grant());
    };
  }

  private static List<StoredRow> nextFile(Iterator<StoredRow> rows) {
    List<StoredRow> file = new ArrayList<>();
    for (long bytes = 0; bytes < FILE_BYTES && rows.hasNext(); ) {
      StoredRow row = rows.next();
      file.add(row);
      bytes += row.weightBytes();
    }
    return file;
  }

  private void store(Batch.Key key, List<StoredRow> rows) throws IOException {
    byte[] unconfirmed = new byte[rows.size()];
    for (int row = 0; row < unconfirmed.length; row++) {
      unconfirmed[row] = (byte) (rows.get(row).event.unconfirmed() ? 1 : 0);
    }
    files.add(folder.store(key, rows, Map.of(Hdf5Layout.UNCONFIRMED, unconfirmed)));
  }

  /** Adds a durable file of comma-separated values to the folder {@code account}. */
  public void addAccount(String name, Account account) throws IOException {
    Path file = folder.resolve(Path.of("account", name + "-" + UUID.randomUUID() + ".csv"));
    CRC32 crc = new CRC32();
    folder.add(
        file,
        draft -> {
          OutputStream bytes = new CheckedOutputStream(draft, crc);
          Writer text = new BufferedWriter(new OutputStreamWriter(bytes, US_ASCII));
          account.writeTo(text);
          text.flush();
        });
    accountCrcs.put(file, crc.getValue());
  }

  /** How many files of events it has written. */
  public int files() {
    return files.size();
  }

  /**
   * Fails unless all its files, which were read back from the disk as they were added, are still
   * there and intact.
   */
  public void readBack() throws IOException {
    for (Path path : files) {
      ArchiveFile.requireIntact(path);
    }
    for (Map.Entry<Path, Long> account : accountCrcs.entrySet()) {
      try (var in = new CheckedInputStream(Files.newInputStream(account.getKey()), new CRC32())) {
        in.transferTo(OutputStream.nullOutputStream());
        if (in.getChecksum().getValue() != account.getValue()) {
          throw new IOException(account.getKey() + " reads back wrong");
        }
      }
    }
  }
}
