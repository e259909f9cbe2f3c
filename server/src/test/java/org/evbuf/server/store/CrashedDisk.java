package org.evbuf.server.store;

import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A disk and its page cache between two runs of a node, as a value. Its methods list every state
 * that a fault can leave.
 *
 * @param durable the blocks that a power cut is sure to leave
 * @param visible the blocks that a start reads
 * @param dirty the blocks that the next sync writes. After a failed one, the cache goes on showing
 *     blocks that are neither durable nor dirty
 */
record CrashedDisk(List<Block> durable, List<Block> visible, BitSet dirty) {
  private static final Block ZEROS = Block.filledWith(0);
  private static final Block UNREADABLE = Block.filledWith(-1);

  record Block(ByteBuffer bytes, int hash) {
    Block(ByteBuffer bytes) {
      this(bytes, bytes.hashCode());
    }

    static Block filledWith(int value) {
      byte[] bytes = new byte[BLOCK_BYTES];
      Arrays.fill(bytes, (byte) value);
      return new Block(ByteBuffer.wrap(bytes));
    }

    /** In a batch, that byte is part of a value. */
    Block withLastUsedByteFlipped() {
      byte[] flipped = new byte[BLOCK_BYTES];
      bytes.get(0, flipped);
      int at = BLOCK_BYTES - 1;
      while (at > 0 && flipped[at] == 0) {
        at--;
      }
      flipped[at] ^= 1;
      return new Block(ByteBuffer.wrap(flipped));
    }

    @Override
    public boolean equals(Object other) {
      return this == other
          || (other instanceof Block block && hash == block.hash && bytes.equals(block.bytes));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  static CrashedDisk blank(int bytes) {
    List<Block> blocks = Collections.nCopies(bytes / BLOCK_BYTES, ZEROS);
    return new CrashedDisk(blocks, blocks, new BitSet());
  }

  /** Fills the image with what a start reads. */
  void copyTo(byte[] image) {
    for (int number = 0; number < visible.size(); number++) {
      visible.get(number).bytes.get(0, image, number * BLOCK_BYTES, BLOCK_BYTES);
    }
  }

  /** The writes are in the cache, as when their process is killed before its sync. */
  CrashedDisk written(List<Disk.Write> writes) {
    List<Block> cached = new ArrayList<>(visible);
    BitSet nowDirty = (BitSet) dirty.clone();
    for (Disk.Write write : writes) {
      ByteBuffer bytes = write.bytes().duplicate();
      for (int number = (int) (write.position() / BLOCK_BYTES); bytes.hasRemaining(); number++) {
        byte[] block = new byte[BLOCK_BYTES];
        bytes.get(block);
        cached.set(number, new Block(ByteBuffer.wrap(block)));
        nowDirty.set(number);
      }
    }
    return new CrashedDisk(durable, cached, nowDirty);
  }

  CrashedDisk synced() {
    List<Block> stored = new ArrayList<>(durable);
    dirty.stream().forEach(number -> stored.set(number, visible.get(number)));
    return new CrashedDisk(stored, visible, new BitSet());
  }

  CrashedDisk withoutCache() {
    return new CrashedDisk(durable, durable, new BitSet());
  }

  /** Each dirty block is kept, dropped, unreadable, or torn behind its header. */
  Map<String, CrashedDisk> afterAFailedSync() {
    Map<String, CrashedDisk> states = Map.of("", new CrashedDisk(durable, visible, new BitSet()));
    for (int number : dirty.stream().toArray()) {
      Map<String, CrashedDisk> more = new LinkedHashMap<>();
      states.forEach(
          (fates, disk) -> {
            more.put(fates + " drops " + number, disk);
            more.put(fates + " keeps " + number, disk.withDurable(number, visible.get(number)));
            more.put(fates + " tears " + number, disk.withDurable(number, UNREADABLE));
            more.put(
                fates + " tears the end of " + number,
                disk.withDurable(number, visible.get(number).withLastUsedByteFlipped()));
          });
      states = more;
    }
    return states;
  }

  /** Any block in use is zeroed, or has a bit flipped. */
  Map<String, CrashedDisk> afterRot() {
    Map<String, CrashedDisk> states = new LinkedHashMap<>();
    for (int number = 0; number < durable.size(); number++) {
      Block block = durable.get(number);
      if (!block.equals(ZEROS) && !block.equals(UNREADABLE)) {
        states.put("zeroes " + number, rotten(number, ZEROS));
        states.put("flips " + number, rotten(number, block.withLastUsedByteFlipped()));
      }
    }
    return states;
  }

  private CrashedDisk rotten(int number, Block damaged) {
    List<Block> shown = new ArrayList<>(visible);
    if (visible.get(number).equals(durable.get(number))) {
      shown.set(number, damaged);
    }
    return new CrashedDisk(durable, shown, dirty).withDurable(number, damaged);
  }

  private CrashedDisk withDurable(int number, Block block) {
    List<Block> stored = new ArrayList<>(durable);
    stored.set(number, block);
    return new CrashedDisk(stored, visible, dirty);
  }
}
