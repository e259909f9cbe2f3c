package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers scattered bytes into one buffer: from the newest segments' memory, or from disk through a
 * cache of blocks. A range's fragments lie close together, so one block serves many of its events.
 */
public final class Reader {
  private static final int PARALLEL_READS = 16;
  private static final int MAX_SPARE_BUFFERS = 8;
  private static final int MAX_SPARE_BYTES = 8 << 20;
  private static final long MAX_GATHERING_BYTES = 32 << 20;

  /** Takes the gathered bytes, which last only for the call. */
  public interface Sink {
    void accept(ByteBuf bytes, boolean fromDisk);
  }

  private final class Gather {
    final ByteBuf bytes;
    final Sink sink;
    int waiting = 1;
    boolean fromDisk;

    Gather(int length, Sink sink) {
      this.sink = sink;
      bytes = spareBuffers.isEmpty() ? Unpooled.buffer(length) : takeSpare();
      bytes.clear().ensureWritable(length).writerIndex(length);
      gatheringBytes += length;
    }

    void arrived() {
      if (--waiting == 0) {
        gatheringBytes -= bytes.writerIndex();
        sink.accept(bytes, fromDisk);
        // Bounded in bytes, since in time every buffer meets a large read, and none shrinks.
        if (spareBuffers.size() < MAX_SPARE_BUFFERS
            && spareBytes + bytes.capacity() <= MAX_SPARE_BYTES) {
          spareBytes += bytes.capacity();
          spareBuffers.push(bytes);
        }
      }
    }
  }

  private record Piece(Gather gather, int at, int blockOffset, int length) {}

  private record Load(long key, Segment segment, int start, List<Piece> pieces) {}

  private final Disk disk;
  private final Segments segments;
  private final StoreSizes sizes;
  private final Long2ObjectLinkedOpenHashMap<Segment.Memory> cache =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Load> loads = new Long2ObjectOpenHashMap<>();
  private final Deque<Load> unstarted = new ArrayDeque<>();
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();
  private long spareBytes;
  private long gatheringBytes;

  Reader(Disk disk, Segments segments, StoreSizes sizes) {
    this.disk = disk;
    this.segments = segments;
    this.sizes = sizes;
  }

  /** Whether so much is waiting for the disk that new reads should be turned away. */
  public boolean congested() {
    return gatheringBytes > MAX_GATHERING_BYTES;
  }

  public boolean idle() {
    return loads.isEmpty();
  }

  /** Reads the pieces end to end. If all are in memory, the sink is called before this returns. */
  public void gather(LongArrayList positions, IntArrayList lengths, Sink sink) {
    Gather gather = new Gather(lengths.intStream().sum(), sink);
    for (int i = 0, at = 0; i < positions.size(); at += lengths.getInt(i++)) {
      if (lengths.getInt(i) > 0) {
        fetch(positions.getLong(i), lengths.getInt(i), gather, at);
      }
    }
    gather.arrived();
    startLoads();
  }

  /** Brings these bytes into the cache, unless the disk has enough to do. */
  public void readAhead(long position, int length) {
    if (loads.size() < sizes.cacheBlocks() / 4) {
      fetch(position, Math.min(length, sizes.readBlockBytes()), null, 0);
      startLoads();
    }
  }

  private ByteBuf takeSpare() {
    spareBytes -= spareBuffers.element().capacity();
    return spareBuffers.pop();
  }

  private void fetch(long position, int length, @Nullable Gather gather, int at) {
    Segment segment = segments.get(Segments.slotOf(position));
    int offset = Segments.offsetOf(position);
    Segment.Memory memory = segment.memoryAt(offset);
    if (memory != null) {
      if (gather != null) {
        gather.bytes.setBytes(at, memory.bytes(), offset, length);
      }
      return;
    }
    for (int done = 0; done < length; ) {
      int blockOffset = (offset + done) % sizes.readBlockBytes();
      int start = offset + done - blockOffset;
      int part = Math.min(length - done, sizes.readBlockBytes() - blockOffset);
      // A block of a resumed segment may still be growing, and is read afresh once it has stopped.
      long key =
          segment.generation * sizes.segmentBytes() + start + (segment.memory == null ? 0 : 1);
      Segment.Memory cached = cache.getAndMoveToLast(key);
      Load load = cached == null ? loadOf(key, segment, start) : null;
      if (gather != null) {
        gather.fromDisk = true;
        if (load != null) {
          gather.waiting++;
          load.pieces.add(new Piece(gather, at + done, blockOffset, part));
        } else {
          gather.bytes.setBytes(at + done, cached.bytes(), blockOffset, part);
        }
      }
      done += part;
    }
  }

  private Load loadOf(long key, Segment segment, int start) {
    Load load = loads.get(key);
    if (load == null) {
      load = new Load(key, segment, start, new ArrayList<>());
      loads.put(key, load);
      unstarted.add(load);
      segment.readers++;
    }
    return load;
  }

  private void startLoads() {
    while (!unstarted.isEmpty() && loads.size() - unstarted.size() < PARALLEL_READS) {
      Load load = unstarted.remove();
      Segment.Memory block =
          cache.size() < sizes.cacheBlocks()
              ? Segment.Memory.of(disk, sizes.readBlockBytes())
              : cache.removeFirst();
      int length = Math.min(sizes.readBlockBytes(), sizes.segmentBytes() - load.start);
      long fileOffset = segments.fileOffset(load.segment.slot, load.start);
      disk.read(fileOffset, block.buffer().slice(0, length), () -> loaded(load, block));
    }
  }

  private void loaded(Load load, Segment.Memory block) {
    loads.remove(load.key);
    load.segment.readers--;
    for (Piece piece : load.pieces) {
      piece.gather.bytes.setBytes(piece.at, block.bytes(), piece.blockOffset, piece.length);
    }
    cache.putAndMoveToLast(load.key, block);
    load.pieces.forEach(piece -> piece.gather.arrived());
    startLoads();
  }
}
