package org.evbuf.server.node;

import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A data file whose syncs fail unless a restart would find what they made durable. An open file
 * takes writes and syncs as ever once it has been deleted, replaced, moved, or its volume detached.
 */
final class AnchoredFile implements DataFile {
  /**
   * A copy over the file keeps its inode, and shows in its size only while it lasts. After so long
   * without a look, one may have come and gone.
   */
  static final long UNWATCHED_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** For 5 s in all, a path may lead astray: as while a link is made anew. */
  private static final int PAUSES = 500;

  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ChannelFile file;

  /** Its links are followed anew each time, as a restart would. */
  private final Path path;

  private final LongSupplier clockNs;
  private final LongConsumer pauseNs;

  private final WitnessBlocks witnesses;
  private long checkedNs;

  AnchoredFile(ChannelFile file, Path path, LongSupplier clockNs, LongConsumer pauseNs) {
    this.file = file;
    this.path = path.toAbsolutePath();
    this.clockNs = clockNs;
    this.pauseNs = pauseNs;
    witnesses = new WitnessBlocks(file);
    checkedNs = clockNs.getAsLong();
  }

  @Override
  public long sizeBytes() {
    return file.sizeBytes();
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    file.read(position, into);
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    if (position == sizeBytes() - BLOCK_BYTES) {
      checkPath(); // This write would give a truncated file its size back.
    }
    witnesses.onWrite(position, bytes);
    file.write(position, bytes);
  }

  @Override
  public void force() throws IOException {
    file.force();
    check(UNWATCHED_NS);
  }

  @Override
  public void checkInPlace() throws IOException {
    check(0);
  }

  private void check(long readBackAfterNs) throws IOException {
    checkPath();
    if (clockNs.getAsLong() - checkedNs >= readBackAfterNs && witnesses.showOverwrite()) {
      throw new IOException(path + " was overwritten while the node ran");
    }
    checkedNs = clockNs.getAsLong();
  }

  private void checkPath() throws IOException {
    if (awaitFile().size() < sizeBytes()) {
      throw new IOException(path + " was truncated while the node ran");
    }
  }

  /** No sync ends meanwhile, as on a slow disk. A deleted file can't come back. */
  private BasicFileAttributes awaitFile() throws IOException {
    for (int pauses = 0; ; pauses++) {
      try {
        return findFile();
      } catch (IOException gone) {
        if (gone instanceof DeletedDataException || pauses == PAUSES) {
          throw gone;
        }
        pauseNs.accept(PAUSE_NS);
      }
    }
  }

  private BasicFileAttributes findFile() throws IOException {
    BasicFileAttributes found;
    try {
      found = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException e) {
      throw gone(e.toString());
    }
    if (!file.key().equals(found.fileKey())) {
      throw gone("another file is in its place");
    }
    return found;
  }

  private IOException gone(String evidence) {
    String moved =
        "%s was moved or unmounted while the node ran, so a restart wouldn't find it: %s";
    return Descriptors.ofDeleted(file.key())
        .<IOException>map(descriptor -> new DeletedDataException(path, descriptor))
        .orElseGet(() -> new IOException(moved.formatted(path, evidence)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
