package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A state's incremental checkpoint: a list of chunks of items, in which an item's last copy counts.
 * Each save adds the items that changed, and drops the chunks that have nothing current left.
 *
 * <p>A removed item's old copies may stay in old chunks, so the state itself must say that it is
 * gone.
 */
public final class Image {
  static final class Chunk {
    /** Null where an item has changed or gone, so that old copies take no heap. */
    final List<@Nullable Item> items = new ArrayList<>();

    Extent extent = new Extent(0, 0, 0);
    int current;

    boolean sparse() {
      return current * 3 < items.size();
    }
  }

  private final Segments segments;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Item> dirty = new ArrayList<>();

  /** The items that have a current copy, and those of them that the next save will leave alone. */
  private long savedItems;

  private long cleanItems;

  public Image(Segments segments) {
    this.segments = segments;
  }

  /** The item is new, or has changed. */
  public void touch(Item item) {
    if (!item.dirty) {
      leaveChunk(item);
      item.dirty = true;
      dirty.add(item);
    }
  }

  public void remove(Item item) {
    leaveChunk(item);
    item.dirty = false;
  }

  public int dirtyItems() {
    return dirty.size();
  }

  /** The share of its items that the next save will write, roughly. */
  public double dirtyShare() {
    long all = dirty.size() + savedItems;
    return all == 0 ? 0 : 1 - (double) cleanItems / all;
  }

  /** Has the next save move whatever lies in these slots. */
  public void vacate(BitSet slots) {
    rewrite(chunk -> slots.get(Segments.slotOf(chunk.extent.position())));
  }

  /** Writes the changes, and returns the chunks that now make up the state. */
  public List<Extent> save(Store store, ByteBuf scratch) {
    rewrite(Chunk::sparse);
    Chunk chunk = new Chunk();
    scratch.clear();
    for (Item item : dirty) {
      if (item.dirty) {
        item.dirty = false;
        item.write(scratch);
        join(item, chunk);
      }
      if (scratch.readableBytes() >= store.sizes().chunkBytes()) {
        add(chunk, store, scratch);
        chunk = new Chunk();
      }
    }
    dirty.clear();
    if (chunk.current > 0) {
      add(chunk, store, scratch);
    }
    return chunks.stream().map(saved -> saved.extent).toList();
  }

  /**
   * Loads saved chunks. {@code readItem} reads one item, and {@link #remove}s any that it replaces.
   */
  public void load(Recovery recovery, List<Extent> extents, Function<ByteBuf, Item> readItem) {
    recovery.read(
        extents,
        (extent, in) -> {
          Chunk chunk = new Chunk();
          chunk.extent = extent;
          chunks.add(chunk);
          segments.retain(extent.position(), extent.length());
          while (in.isReadable()) {
            Item item = readItem.apply(in);
            leaveChunk(item);
            join(item, chunk);
          }
        });
  }

  /** Gives up the image's space. */
  public void release() {
    chunks.forEach(chunk -> segments.release(chunk.extent.position(), chunk.extent.length()));
    chunks.clear();
    savedItems = 0;
    cleanItems = 0;
    dirty.clear();
  }

  private void rewrite(Predicate<Chunk> which) {
    chunks.removeIf(
        chunk -> {
          if (!which.test(chunk)) {
            return false;
          }
          chunk.items.stream().filter(Objects::nonNull).forEach(this::touch);
          segments.release(chunk.extent.position(), chunk.extent.length());
          return true;
        });
  }

  private void add(Chunk chunk, Store store, ByteBuf scratch) {
    chunk.extent = store.keepChecked(scratch, 0, scratch.readableBytes());
    chunks.add(chunk);
    scratch.clear();
  }

  private void join(Item item, Chunk chunk) {
    count(chunk, -1);
    item.chunk = chunk;
    item.placeInChunk = chunk.items.size();
    chunk.items.add(item);
    chunk.current++;
    count(chunk, 1);
  }

  private void count(Chunk chunk, int sign) {
    savedItems += (long) sign * chunk.current;
    cleanItems += chunk.sparse() ? 0 : (long) sign * chunk.current;
  }

  private void leaveChunk(Item item) {
    if (item.chunk != null) {
      item.chunk.items.set(item.placeInChunk, null);
      count(item.chunk, -1);
      item.chunk.current--;
      count(item.chunk, 1);
      item.chunk = null;
    }
  }
}
