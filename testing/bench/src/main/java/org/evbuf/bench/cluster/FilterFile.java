package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.store.Disk;

/** A data file that passes every call on, for subclasses that change a few. */
abstract class FilterFile implements DataFile {
  private final DataFile below;

  FilterFile(DataFile below) {
    this.below = below;
  }

  /** An empty buffer that direct I/O can use. */
  static ByteBuffer aligned(int bytes) {
    return ByteBuffer.allocateDirect(bytes + 2 * Disk.BLOCK_BYTES)
        .alignedSlice(Disk.BLOCK_BYTES)
        .slice(0, bytes);
  }

  @Override
  public long sizeBytes() {
    return below.sizeBytes();
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    below.read(position, into);
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    below.write(position, bytes);
  }

  @Override
  public void force() throws IOException {
    below.force();
  }

  @Override
  public void close() throws IOException {
    below.close();
  }
}
