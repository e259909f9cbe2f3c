package org.evbuf.simulator.world;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.evbuf.server.store.Disk;

/** The synced blocks of a {@link SimDisk}, for a recovery that only looks. */
public final class DurablePart implements Disk {
  private final byte[][] blocks;
  private final BitSet read = new BitSet();

  DurablePart(byte[][] blocks) {
    this.blocks = blocks;
  }

  /** The blocks that have been read since the last call. */
  public BitSet takeRead() {
    BitSet taken = (BitSet) read.clone();
    read.clear();
    return taken;
  }

  @Override
  public long sizeBytes() {
    return (long) blocks.length * BLOCK_BYTES;
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void readNow(long position, ByteBuffer into) {
    for (int number = (int) (position / BLOCK_BYTES); into.hasRemaining(); number++) {
      into.put(blocks[number]);
      read.set(number);
    }
  }

  @Override
  public void writeAndSync(List<List<Write>> steps, Runnable onDurable) {
    throw new UnsupportedOperationException("only for recovery");
  }

  @Override
  public void read(long position, ByteBuffer into, Runnable onRead) {
    throw new UnsupportedOperationException("only for recovery");
  }
}
