package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A state's incremental checkpoint: a list of chunks of items, in which an item's last copy counts.
 * Each save adds the items that changed, and drops the chunks that have nothing current left.
 *
 * <p>A save for a checkpoint and a copy for a peer are both an {@link Image} of one instant.
 *
 * <p>A removed item's old copies may stay in old chunks, so the state itself must say that it is
 * gone.
 */
public final class IncrementalSnapshot {
  private static final int USUAL_ITEM_BYTES = 1024;

  /** One checkpoint's share of the snapshot. */
  public final class Save extends Image {
    private final Store store;
    private final List<Extent> extents;
    private final ByteBuf buffer;
    private Chunk open = newChunk();

    private Save(Store store, List<Chunk> owed) {
      super(owed);
      this.store = store;
      extents = new ArrayList<>(chunks.size() + 1);
      chunks.forEach(chunk -> extents.addAll(chunk.extents));
      long usualBytes = owed.stream().mapToLong(chunk -> chunk.current).sum() * USUAL_ITEM_BYTES;
      buffer = Unpooled.buffer((int) Math.min(usualBytes, store.sizes().chunkBytes() * 5L / 4));
    }

    public boolean done() {
      return !equals(saving);
    }

    /** Writes until it is done or has written about this much, and returns how much it wrote. */
    public long write(long maxBytes) {
      long bytes = writeOwed(maxBytes);
      if (!owesAny() && !done()) {
        endChunk();
        saving = null;
      }
      return bytes;
    }

    /** The chunks that make up the state as of the cut. */
    public List<Extent> extents() {
      Invariant.check(done(), "a checkpoint names an image that isn't written");
      return extents;
    }

    @Override
    int writeItem(Item item) {
      int start = buffer.writerIndex();
      item.write(buffer);
      int bytes = buffer.writerIndex() - start;
      int roomBytes = store.indexRoomBytes();
      if (buffer.readableBytes()
          > (start <= roomBytes ? roomBytes : store.sizes().segmentBytes())) {
        // The chunk ends with its segment, so that less than an item of that goes to waste.
        ByteBuf alone = Unpooled.copiedBuffer(buffer.slice(start, bytes));
        buffer.writerIndex(start);
        endChunk();
        buffer.writeBytes(alone);
      }
      place(item, open, bytes);
      if (buffer.readableBytes() >= store.sizes().chunkBytes()) {
        endChunk();
      }
      return bytes;
    }

    /** There is more than one only if an item is larger than a segment. */
    private List<Extent> keepInPieces() {
      List<Extent> pieces = new ArrayList<>(1);
      int most = store.sizes().segmentBytes();
      for (int at = 0; at < buffer.readableBytes(); at += most) {
        pieces.add(store.keepChecked(buffer, at, Math.min(most, buffer.readableBytes() - at)));
      }
      return pieces;
    }

    private void endChunk() {
      if (buffer.isReadable()) {
        add(open, keepInPieces());
        extents.addAll(open.extents);
        open = newChunk();
        buffer.clear();
      }
    }
  }

  /** The whole state for a peer, in pieces of whole items. */
  public final class Copy extends Image {
    private final int pieceBytes;
    private final Deque<byte[]> pieces = new ArrayDeque<>();
    private final ByteBuf open;

    private Copy(ByteBuf head, int pieceBytes) {
      super(byNumber.values());
      this.pieceBytes = pieceBytes;
      open = head;
    }

    public boolean hasNext() {
      return owesAny() || !pieces.isEmpty() || open.isReadable();
    }

    public byte[] next() {
      while (pieces.isEmpty() && owesAny()) {
        writeOwed(pieceBytes - open.readableBytes());
      }
      if (pieces.isEmpty()) {
        endPiece();
      }
      return pieces.remove();
    }

    /** Call it once the copy has been sent or given up. */
    public void close() {
      copies.remove(this);
    }

    @Override
    int writeItem(Item item) {
      int start = open.writerIndex();
      item.write(open);
      int bytes = open.writerIndex() - start;
      endPieceIfFull();
      return bytes;
    }

    private void endPieceIfFull() {
      if (open.readableBytes() >= pieceBytes) {
        endPiece();
      }
    }

    private void endPiece() {
      pieces.add(ByteBufUtil.getBytes(open));
      open.clear();
    }
  }

  private final Segments segments;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The chunks that hold items, written or not. */
  private final Int2ObjectOpenHashMap<Chunk> byNumber = new Int2ObjectOpenHashMap<>();

  private int lastNumber;

  /** The changed items that the next cut must write at once, and those that it may owe. */
  private Chunk dueAtCut = newChunk();

  private Chunk dueAfterCut = newChunk();

  /** Chunks that have given up their space, and whose items the next save owes too. */
  private final List<Chunk> vacated = new ArrayList<>();

  private @Nullable Save saving;
  private final List<Copy> copies = new ArrayList<>(0);

  private long cleanBytes;

  public IncrementalSnapshot(Segments segments) {
    this.segments = segments;
  }

  /** The item is new, or changes. See {@link Item#touchedBeforeChanges}. */
  public void touch(Item item) {
    writeIfOwed(item);
    if (!dueAfterCut.holds(item) && !dueAtCut.holds(item)) {
      move(item, item.touchedBeforeChanges() ? dueAfterCut : dueAtCut, 0);
    }
  }

  public void remove(Item item) {
    leaveChunk(item);
  }

  /** Whether anything has changed since the last cut. */
  public boolean dirty() {
    return dueAtCut.current + dueAfterCut.current > 0 || !vacated.isEmpty();
  }

  /** The part of {@link StateMachine#snapshotBytes} that the next save will leave alone. */
  public long cleanBytes() {
    return cleanBytes;
  }

  /** Has the next save write everything, which frees all that earlier ones took. */
  public void vacateAll() {
    rewrite(chunk -> true);
  }

  /** Has the next save move whatever lies in these slots. */
  public void vacate(BitSet slots) {
    rewrite(
        chunk ->
            chunk.extents.stream().anyMatch(piece -> slots.get(Segments.slotOf(piece.position()))));
  }

  /** Begins a save of the state as it is now. */
  public Save cut(Store store) {
    Invariant.check(saving == null, "two saves of an image at once");
    rewrite(Chunk::sparse);
    vacated.add(dueAfterCut);
    Save save = new Save(store, vacated);
    vacated.clear();
    saving = save;
    for (Item item : dueAtCut.items) {
      if (item != null) {
        save.writeItem(item);
      }
    }
    dueAtCut = newChunk();
    dueAfterCut = newChunk();
    return save;
  }

  /**
   * Begins a copy of the state as it is now.
   *
   * @param head what the first piece begins with; the copy goes on to use the buffer
   * @param eager see {@link StateMachine#eagerItems}
   */
  public Copy copy(ByteBuf head, Stream<? extends Item> eager, int pieceBytes) {
    Copy copy = new Copy(head, pieceBytes);
    eager.forEach(copy::writeItem);
    copy.endPieceIfFull();
    copies.add(copy);
    return copy;
  }

  /**
   * Loads the machine whose snapshot this is. Its {@link StateMachine#skipBulkItem bulk} comes last
   * and newest first, so that no outdated copy of it is ever built.
   */
  void load(
      List<Extent> extents,
      int segmentBytes,
      Function<Extent, ByteBuf> read,
      StateMachine machine) {
    record Bulk(Chunk chunk, List<Extent> pieces, IntList bounds) {}
    Deque<Bulk> newestFirst = new ArrayDeque<>();
    for (List<Extent> pieces : byChunk(extents, segmentBytes)) {
      Bulk bulk = new Bulk(newChunk(), pieces, new IntArrayList());
      for (ByteBuf in = join(pieces, read); in.isReadable(); ) {
        int start = in.readerIndex();
        if (machine.skipBulkItem(in)) {
          bulk.bounds.add(start);
          bulk.bounds.add(in.readerIndex());
        } else {
          place(machine.readItem(in), bulk.chunk, in.readerIndex() - start);
        }
      }
      newestFirst.push(bulk);
    }
    for (Bulk bulk : newestFirst) {
      ByteBuf in = bulk.bounds.isEmpty() ? Unpooled.EMPTY_BUFFER : join(bulk.pieces, read);
      for (int i = 0; i < bulk.bounds.size(); i += 2) {
        int start = bulk.bounds.getInt(i);
        int bytes = bulk.bounds.getInt(i + 1) - start;
        Item item = machine.readBulkItem(in.readerIndex(start));
        if (item == null) {
          bulk.chunk.bytes += bytes;
        } else {
          place(item, bulk.chunk, bytes);
        }
      }
    }
    newestFirst.descendingIterator().forEachRemaining(bulk -> add(bulk.chunk, bulk.pieces));
  }

  /** A chunk that happens to end with a full segment takes in the next, which does no harm. */
  private static List<List<Extent>> byChunk(List<Extent> extents, int segmentBytes) {
    List<List<Extent>> found = new ArrayList<>();
    for (int first = 0, last = 0; last < extents.size(); last++) {
      if (extents.get(last).length() < segmentBytes || last == extents.size() - 1) {
        found.add(List.copyOf(extents.subList(first, last + 1)));
        first = last + 1;
      }
    }
    return found;
  }

  private static ByteBuf join(List<Extent> pieces, Function<Extent, ByteBuf> read) {
    if (pieces.size() == 1) {
      return read.apply(pieces.get(0)).slice();
    }
    ByteBuf whole = Unpooled.buffer();
    pieces.forEach(piece -> whole.writeBytes(read.apply(piece)));
    return whole;
  }

  /**
   * Gives up the snapshot's space, for good. A save under way keeps what it names until the next is
   * durable.
   */
  public void release() {
    if (saving != null) {
      saving.write(Long.MAX_VALUE);
    }
    chunks.forEach(this::releaseSpace);
    chunks.clear();
  }

  private void writeIfOwed(Item item) {
    if (saving != null && saving.writeIfOwed(item)) {
      CoverageMark.SAVED_BEFORE_CHANGE.reached();
    }
    for (int i = 0; i < copies.size(); i++) {
      if (copies.get(i).writeIfOwed(item)) {
        CoverageMark.COPIED_BEFORE_CHANGE.reached();
      }
    }
  }

  /** Its work goes by the chunks, and not by their items. */
  private void rewrite(Predicate<Chunk> which) {
    chunks.removeIf(
        chunk -> {
          if (!which.test(chunk)) {
            return false;
          }
          for (int place = 0; chunk.eager > 0; place++) {
            Item item = chunk.items.get(place);
            if (item != null && !item.touchedBeforeChanges()) {
              touch(item);
            }
          }
          releaseSpace(chunk);
          count(chunk, -1);
          chunk.extents = List.of();
          if (chunk.current > 0) {
            vacated.add(chunk);
          }
          return true;
        });
    Invariant.check(cleanBytes == countCleanBytes(), "a snapshot's clean bytes are miscounted");
  }

  private long countCleanBytes() {
    return chunks.stream().mapToLong(IncrementalSnapshot::cleanBytesOf).sum();
  }

  private Chunk newChunk() {
    do {
      lastNumber++;
    } while (lastNumber == 0 || byNumber.containsKey(lastNumber));
    return new Chunk(lastNumber);
  }

  private void releaseSpace(Chunk chunk) {
    chunk.extents.forEach(piece -> segments.release(piece.position(), piece.length()));
  }

  private void add(Chunk chunk, List<Extent> pieces) {
    chunk.extents = pieces;
    chunks.add(chunk);
    count(chunk, 1);
  }

  private void place(Item item, Chunk chunk, int writtenBytes) {
    move(item, chunk, (int) Math.max(writtenBytes, item.reservedBytes()));
  }

  private void move(Item item, Chunk unwritten, int savedBytes) {
    leaveChunk(item);
    if (unwritten.current == 0) {
      byNumber.put(unwritten.number, unwritten);
    }
    unwritten.add(item, savedBytes);
  }

  private void leaveChunk(Item item) {
    if (item.chunk != 0) {
      writeIfOwed(item);
      Chunk chunk = byNumber.get(item.chunk);
      count(chunk, -1);
      chunk.remove(item);
      count(chunk, 1);
      if (chunk.current == 0) {
        byNumber.remove(chunk.number);
      }
    }
  }

  private void count(Chunk chunk, int sign) {
    cleanBytes += sign * cleanBytesOf(chunk);
  }

  private static long cleanBytesOf(Chunk chunk) {
    return chunk.extents.isEmpty() || chunk.sparse() ? 0 : chunk.currentBytes;
  }
}
