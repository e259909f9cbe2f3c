package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A new file that is written front to back, and then proves that its disk has what was written. */
final class Draft extends OutputStream {
  private static final Logger LOG = LoggerFactory.getLogger(Draft.class);

  /** A multiple of every file system's block, as direct reads need. */
  private static final int READ_BYTES = 4 << 20;

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(2 * READ_BYTES - 1).alignedSlice(READ_BYTES));

  final Path path;
  private final FileChannel channel;
  private final OutputStream out;
  private final CRC32C afterHead = new CRC32C();
  private byte[] head = {};
  private long bytes;

  Draft(Path path, Access access) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, Set.of(CREATE_NEW, WRITE), access.ofFile());
    out = Channels.newOutputStream(channel);
  }

  /** Leaves room for {@link #writeHead}. Call it before any write. */
  void skipHead(int headBytes) throws IOException {
    channel.position(headBytes);
    bytes = headBytes;
  }

  /** Call it after the last write. */
  void writeHead(byte[] first) throws IOException {
    head = first.clone();
    channel.position(0);
    out.write(head);
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one});
  }

  @Override
  public void write(byte[] data, int offset, int length) throws IOException {
    afterHead.update(data, offset, length);
    out.write(data, offset, length);
    bytes += length;
  }

  /**
   * Syncs the file and reads it back. It is still open, as Linux promises to report a failed
   * write-back only to descriptors that were open at the time.
   */
  void makeDurable() throws IOException {
    channel.force(true);
    try (FileChannel disk = openPastCache()) {
      if (disk.size() != bytes || !readsAsWritten(disk)) {
        throw new IOException(path + " reads back wrong: its disk has lost or changed a write");
      }
    }
  }

  private boolean readsAsWritten(FileChannel disk) throws IOException {
    ByteBuffer buffer = BUFFER.get();
    CRC32C found = new CRC32C();
    for (long at = 0; at < bytes; at += buffer.limit()) {
      int headBytes = at == 0 ? head.length : 0;
      if (disk.read(buffer.clear(), at) < headBytes
          || !buffer.slice(0, headBytes).equals(ByteBuffer.wrap(head, 0, headBytes))) {
        return false;
      }
      found.update(buffer.flip().position(headBytes));
    }
    return found.getValue() == afterHead.getValue();
  }

  /** The page cache has what was written, whatever the disk has made of it. */
  private FileChannel openPastCache() throws IOException {
    try {
      if (READ_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        return FileChannel.open(path, READ, ExtendedOpenOption.DIRECT);
      }
    } catch (IOException | UnsupportedOperationException refusal) {
      LOG.debug("Direct I/O on {} was refused", path, refusal);
    }
    return openUncached(path);
  }

  /** Of a synced file, whose pages it first drops. Java has no call for that. */
  static FileChannel openUncached(Path file) throws IOException {
    Process dd =
        new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
            .redirectErrorStream(true)
            .start();
    String said = new String(dd.getInputStream().readAllBytes(), UTF_8).strip();
    if (dd.onExit().join().exitValue() != 0) {
      throw new IOException("can't read " + file + " back past the page cache: " + said);
    }
    return FileChannel.open(file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
