package org.evbuf.server.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.evbuf.server.store.Disk;

/**
 * A file that has lost its end, for reading as though that part had been overwritten with zeros.
 */
record PaddedFile(DataFile file, long sizeBytes) implements DataFile {
  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    int presentBytes = (int) Math.max(0, Math.min(into.remaining(), file.sizeBytes() - position));
    ByteBuffer blocks =
        into.slice(into.position(), presentBytes + Math.floorMod(-presentBytes, Disk.BLOCK_BYTES));
    try {
      file.read(position, blocks);
    } catch (IOException e) {
      // Only whole blocks can be asked for, so the read of a partial one fails at its end.
      if (blocks.position() < presentBytes) {
        throw e;
      }
    }
    into.position(into.position() + presentBytes);
    into.put(new byte[into.remaining()]);
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    file.write(position, bytes);
  }

  @Override
  public void force() throws IOException {
    file.force();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
