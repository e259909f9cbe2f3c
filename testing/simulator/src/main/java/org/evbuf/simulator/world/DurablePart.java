package org.evbuf.simulator.world;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.server.store.Disk;

/**
 * The synced blocks of a {@link SimDisk}, for a recovery that only looks. Its buffers are valid
 * until its thread makes another.
 */
public final class DurablePart implements Disk {
  /**
   * By size. Each acknowledgement causes a recovery, and new buffers would flush the CPU's caches.
   */
  private static final ThreadLocal<Map<Integer, List<byte[]>>> BUFFERS =
      ThreadLocal.withInitial(HashMap::new);

  private final Map<Integer, Integer> buffersInUse = new HashMap<>();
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
    List<byte[]> buffers = BUFFERS.get().computeIfAbsent(bytes, first -> new ArrayList<>());
    int inUse = buffersInUse.merge(bytes, 1, Integer::sum);
    if (buffers.size() < inUse) {
      buffers.add(new byte[bytes]);
    }
    return ByteBuffer.wrap(buffers.get(inUse - 1));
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
