package org.evbuf.server.node;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real file, locked for as long as it is open. An interrupt would close it for every thread, so
 * nothing interrupts its users.
 */
final class ChannelFile implements DataFile {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelFile.class);

  private final LockedChannel locked;
  private final FileChannel channel;
  private final long sizeBytes;
  private final Closeable alsoClose;

  ChannelFile(Path file, Set<OpenOption> options, Closeable alsoClose) throws IOException {
    locked = LockedChannel.open(file, !options.contains(WRITE), () -> open(file, options));
    channel = locked.channel;
    sizeBytes = channel.size();
    this.alsoClose = alsoClose;
  }

  /** With direct I/O, unless the file system refuses it or wants larger blocks than ours. */
  private static FileChannel open(Path file, Set<OpenOption> options) throws IOException {
    Set<OpenOption> direct = new HashSet<>(options);
    direct.add(ExtendedOpenOption.DIRECT);
    try {
      if (BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        return FileChannel.open(file, direct);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("Direct I/O on {} was refused", file, e);
    }
    FileChannel buffered = FileChannel.open(file, options);
    LOG.warn("The file system of {} has no direct I/O, so writes cost more", file);
    return buffered;
  }

  /** A zeroed buffer that direct I/O can use without a copy. */
  static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocateDirect(bytes + 2 * BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, bytes);
  }

  Object key() {
    return locked.key;
  }

  void truncate(long bytes) throws IOException {
    channel.truncate(bytes);
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    long end = position + into.remaining();
    while (into.hasRemaining()) {
      if (channel.read(into, end - into.remaining()) < 0) {
        throw new EOFException("the data file ends before byte " + end);
      }
    }
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    long end = position + bytes.remaining();
    while (bytes.hasRemaining()) {
      channel.write(bytes, end - bytes.remaining());
    }
  }

  @Override
  public void force() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    try (alsoClose) {
      locked.close();
    }
  }
}
