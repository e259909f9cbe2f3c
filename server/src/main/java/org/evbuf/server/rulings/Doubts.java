package org.evbuf.server.rulings;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;

/**
 * The runs in which a group may have lost rulings, because it went on without the word of a
 * witness. They are part of its replicated state.
 */
public final class Doubts extends Item {
  /**
   * The last such doubt.
   *
   * @param term that in which the group last went on so
   * @param runs those that were open then
   */
  public record Listing(long term, List<Long> runs) {}

  private static final Codec<Listing> CODEC = Codec.of(Listing.class);

  private final int itemKind;
  private final IncrementalSnapshot snapshot;
  private Listing listing = new Listing(0, List.of());

  /** {@code itemKind} is the first byte of this item in a checkpoint. */
  public Doubts(int itemKind, IncrementalSnapshot snapshot) {
    this.itemKind = itemKind;
    this.snapshot = snapshot;
  }

  public void apply(Listing later) {
    if (!cover(later.term)) {
      listing = later;
      snapshot.touch(this);
    }
  }

  /** Whether the runs of that term's doubt have been listed. */
  public boolean cover(long term) {
    return term <= listing.term;
  }

  /** Until they are listed, every run is in doubt. */
  public boolean include(long run, long term) {
    return !cover(term) || listing.runs.contains(run);
  }

  public long snapshotBytes() {
    return listing.term == 0 ? 0 : 1 + CODEC.size(listing);
  }

  public Stream<Item> items() {
    return listing.term == 0 ? Stream.empty() : Stream.of(this);
  }

  @Override
  public void write(ByteBuf out) {
    CODEC.write(out.writeByte(itemKind), listing);
  }

  /** Reads the item, after its kind. */
  public Item read(ByteBuf in) {
    listing = CODEC.read(in);
    return this;
  }
}
