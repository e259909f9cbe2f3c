package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.store.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDiskTest {
  private static final int BLOCK = Disk.BLOCK_BYTES;

  @TempDir Path folder;

  /** A disk in memory, of which tests look at the first byte of each block. */
  private static final class Platter implements DataFile {
    final byte[] bytes = new byte[3 * BLOCK];

    @Override
    public long sizeBytes() {
      return bytes.length;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      into.put(bytes, (int) position, into.remaining());
    }

    @Override
    public void write(long position, ByteBuffer from) {
      from.get(bytes, (int) position, from.remaining());
    }

    @Override
    public void force() {}

    @Override
    public void close() {}
  }

  private final Platter platter = new Platter();

  private static void write(DataFile file, int block, int value) throws IOException {
    file.write((long) block * BLOCK, ByteBuffer.allocate(BLOCK).put(0, (byte) value));
  }

  private static int[] blocks(byte[] bytes) {
    return new int[] {bytes[0], bytes[BLOCK], bytes[2 * BLOCK]};
  }

  @Test
  void anUnsyncedWriteCanBeReadButNeverReachesTheDisk() throws IOException {
    VolatileFile file = new VolatileFile(platter);
    write(file, 0, 1);
    write(file, 1, 2);
    file.force();
    write(file, 1, 3);
    ByteBuffer read = ByteBuffer.allocate(3 * BLOCK);
    file.read(0, read);

    assertThat(blocks(read.array())).containsExactly(1, 3, 0);
    assertThat(blocks(platter.bytes)).containsExactly(1, 2, 0);
  }

  @Test
  void aRollbackRestoresTheDiskAsItWasCopied() throws IOException {
    UndoFile file = new UndoFile(platter);
    Path journal = folder.resolve("undo");
    write(file, 0, 1);
    file.startCopy(journal);
    write(file, 0, 2);
    write(file, 0, 3);
    write(file, 2, 4);
    Files.write(
        journal,
        ByteBuffer.allocate(20).putLong(0).putInt(BLOCK).array(),
        StandardOpenOption.APPEND);
    Path data = Files.write(folder.resolve("data"), platter.bytes);
    file.close();

    UndoFile.restore(journal, data);

    assertThat(blocks(platter.bytes)).containsExactly(3, 0, 4);
    assertThat(blocks(Files.readAllBytes(data))).containsExactly(1, 0, 0);
  }

  @Test
  void onlySyncedBytesArePickedForDamage() throws IOException {
    WatchedFile file = new WatchedFile(platter);
    write(file, 1, 1);
    file.force();
    write(file, 2, 1);

    assertThat(
            Arrays.stream(file.pickSynced(50, new SplittableRandom(1)))
                .map(position -> position / BLOCK)
                .distinct())
        .containsExactly(1L);
  }
}
