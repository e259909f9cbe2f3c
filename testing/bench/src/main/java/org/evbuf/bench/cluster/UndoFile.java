package org.evbuf.bench.cluster;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.evbuf.server.node.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * Copies a disk at one instant, whatever its size, by saving from then on what each write replaces.
 *
 * <pre>
 * journal entry: position u64 | length u32 | the old bytes
 * </pre>
 */
final class UndoFile extends FilterFile {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private @Nullable DataOutputStream journal;
  private ByteBuffer old = aligned(0);

  UndoFile(DataFile below) {
    super(below);
  }

  synchronized void startCopy(Path journalFile) throws IOException {
    journal = new DataOutputStream(Files.newOutputStream(journalFile));
  }

  @Override
  public synchronized void write(long position, ByteBuffer bytes) throws IOException {
    if (journal != null) {
      int length = bytes.remaining();
      old = old.capacity() < length ? aligned(2 * length) : old;
      super.read(position, old.clear().limit(length));
      journal.write(
          ByteBuffer.allocate(HEADER_BYTES + length)
              .putLong(position)
              .putInt(length)
              .put(old.flip())
              .array());
    }
    super.write(position, bytes);
  }

  @Override
  public synchronized void close() throws IOException {
    if (journal != null) {
      journal.close();
    }
    super.close();
  }

  /** Turns a dead node's disk into the copy. An entry that its death cut short replaced nothing. */
  static void restore(Path journalFile, Path dataFile) throws IOException {
    try (RandomAccessFile journal = new RandomAccessFile(journalFile.toFile(), "r");
        RandomAccessFile data = new RandomAccessFile(dataFile.toFile(), "rw")) {
      Deque<Long> newestFirst = new ArrayDeque<>();
      for (long at = 0; at + HEADER_BYTES <= journal.length(); ) {
        journal.seek(at + Long.BYTES);
        long next = at + HEADER_BYTES + journal.readInt();
        if (next <= journal.length()) {
          newestFirst.push(at);
        }
        at = next;
      }
      for (long at : newestFirst) {
        journal.seek(at);
        data.seek(journal.readLong());
        byte[] bytes = new byte[journal.readInt()];
        journal.readFully(bytes);
        data.write(bytes);
      }
      data.getFD().sync();
    }
    Files.delete(journalFile);
  }
}
