package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks last read from disk, in a ring of slots. Slots that are taken together lie side by
 * side, so one read can fill many.
 */
final class BlockCache {
  static final int ABSENT = -1;

  private static final int MAX_SLAB_BYTES = 1 << 20;
  private static final long FILLING = -2;

  private final Disk disk;
  private final int blockBytes;
  private final int slabSlots;
  private final List<Segment.Memory> slabs = new ArrayList<>();
  private final long[] keys;
  private final Long2IntOpenHashMap slots = new Long2IntOpenHashMap();
  private int next;
  private int filling;

  BlockCache(Disk disk, StoreSizes sizes) {
    this.disk = disk;
    blockBytes = sizes.readBlockBytes();
    slabSlots = Math.max(1, Math.min(MAX_SLAB_BYTES / blockBytes, sizes.cacheBlocks() / 2));
    keys = new long[sizes.cacheBlocks() / slabSlots * slabSlots];

    slots.defaultReturnValue(ABSENT);
  }

  int slotOf(long key) {
    return slots.get(key);
  }

  /** How many slots {@link #take} can give at once. It passes over those still being filled. */
  int room() {
    if (filling == keys.length) {
      return 0;
    }
    while (keys[next] == FILLING) {
      next = (next + 1) % keys.length;
    }
    int count = 0;
    while (count < slabSlots - next % slabSlots && keys[next + count] != FILLING) {
      count++;
    }
    return count;
  }

  /** Empties the oldest slots, and returns the first. Each must then be {@link #filled}. */
  int take(int count) {
    int first = next;
    for (int slot = first; slot < first + count; slot++) {
      slots.remove(keys[slot], slot);
      keys[slot] = FILLING;
    }
    if (first / slabSlots == slabs.size()) {
      slabs.add(Segment.Memory.of(disk, slabSlots * blockBytes));
    }
    filling += count;
    next = (first + count) % keys.length;
    return first;
  }

  ByteBuffer buffer(int firstSlot, int length) {
    return slabs.get(firstSlot / slabSlots).buffer().slice(offsetOf(firstSlot), length);
  }

  void filled(int slot, long key) {
    filling--;
    keys[slot] = key;
    slots.put(key, slot);
  }

  void copy(int slot, int blockOffset, ByteBuf to, int at, int length) {
    to.setBytes(at, slabs.get(slot / slabSlots).bytes(), offsetOf(slot) + blockOffset, length);
  }

  private int offsetOf(int slot) {
    return slot % slabSlots * blockBytes;
  }
}
