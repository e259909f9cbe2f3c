package org.evbuf.server.rulings;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.support.Invariant;

/** The rulings that a group has made as a judge. They are part of its replicated state. */
public final class Rulings {
  /** An estimate. */
  public static final int SPAN_HEAP_BYTES = 120;

  public static final int SPAN_SNAPSHOT_BYTES = 17;

  /**
   * One for each judged slot of 16 runs. Like those runs, they are part of what a node takes when
   * it is empty: no delete frees them.
   */
  public static final int USUAL_SPANS = 32;

  private static final int ITEM_HEAD_BYTES = 17;

  /** One slot of one run. */
  public record Slot(long run, int slot) {}

  private record Saved(Slot slot, List<RuledSpan> spans) {}

  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private final class OfSlot extends Item {
    final Slot slot;
    final RuledSpans spans = new RuledSpans();

    /** Those that have yet to be followed by rulings on all their rounds. */
    final List<RuledSpan> pledges = new ArrayList<>();

    OfSlot(Slot slot) {
      this.slot = slot;
    }

    void add(RuledSpan span) {
      if (span.ruling() == Ruling.PLEDGE) {
        pledges.add(span);
      } else {
        spans.fill(span);
      }
      pledges.removeIf(pledge -> spans.gaps(pledge.rounds()).isEmpty());
    }

    int size() {
      return spans.size() + pledges.size();
    }

    Saved saved() {
      return new Saved(
          slot, Stream.concat(spans.overlapping(Rounds.ALL).stream(), pledges.stream()).toList());
    }

    @Override
    public void write(ByteBuf out) {
      int start = out.writerIndex();
      CODEC.write(out.writeByte(itemKind), saved());
      Invariant.check(
          out.writerIndex() - start <= ITEM_HEAD_BYTES + SPAN_SNAPSHOT_BYTES * size(),
          "rulings outgrew their room in a checkpoint");
    }
  }

  private final int itemKind;
  private final IncrementalSnapshot snapshot;
  private final Doubts doubts;
  private final LongPredicate closedRuns;
  private final Map<Slot, OfSlot> bySlot =
      new TreeMap<>(Comparator.comparingLong(Slot::run).thenComparingInt(Slot::slot));
  private int spanCount;

  /** {@code itemKind} is the first byte of each of its items in a checkpoint. */
  public Rulings(
      int itemKind, IncrementalSnapshot snapshot, Doubts doubts, LongPredicate closedRuns) {
    this.doubts = doubts;
    this.itemKind = itemKind;
    this.snapshot = snapshot;
    this.closedRuns = closedRuns;
  }

  /** Applies a committed ruling. A closed run takes none, since its earlier ones are gone. */
  public void apply(Slot slot, RuledSpan span) {
    if (!isClosed(slot.run())) {
      OfSlot item = bySlot.computeIfAbsent(slot, OfSlot::new);
      spanCount -= item.size();
      item.add(span);
      spanCount += item.size();
      snapshot.touch(item);
    }
  }

  public Doubts doubts() {
    return doubts;
  }

  boolean isClosed(long run) {
    return closedRuns.test(run);
  }

  /**
   * Call after a close, and after loading: a checkpoint may keep old copies of what was dropped.
   */
  public void dropClosed() {
    for (OfSlot item : List.copyOf(bySlot.values())) {
      if (closedRuns.test(item.slot.run())) {
        spanCount -= item.size();
        snapshot.remove(item);
        bySlot.remove(item.slot);
      }
    }
    Invariant.check(
        spanCount == bySlot.values().stream().mapToInt(OfSlot::size).sum(),
        "rulings are miscounted");
  }

  RuledSpans of(Slot slot) {
    OfSlot item = bySlot.get(slot);
    return item == null ? new RuledSpans() : item.spans;
  }

  public List<RuledSpan> pledgesOf(Slot slot) {
    OfSlot item = bySlot.get(slot);
    return item == null ? List.of() : List.copyOf(item.pledges);
  }

  public int spanCount() {
    return spanCount;
  }

  public long heapBytes() {
    return (long) SPAN_HEAP_BYTES * Math.max(0, spanCount + bySlot.size() - 2 * USUAL_SPANS);
  }

  public long snapshotBytes() {
    return (long) SPAN_SNAPSHOT_BYTES * spanCount
        + (long) ITEM_HEAD_BYTES * bySlot.size()
        + doubts.snapshotBytes();
  }

  public long digest() {
    return bySlot.values().stream()
        .mapToLong(item -> Arrays.hashCode(CODEC.encode(item.saved())))
        .sum();
  }

  public Stream<Item> items() {
    return Stream.concat(bySlot.values().stream(), doubts.items());
  }

  /** Reads an item, after its kind, in place of any earlier copy. */
  public Item read(ByteBuf in) {
    Saved saved = CODEC.read(in);
    OfSlot item = bySlot.computeIfAbsent(saved.slot, OfSlot::new);
    spanCount -= item.size();
    item.spans.clear();
    item.pledges.clear();
    saved.spans.forEach(item::add);
    spanCount += item.size();
    return item;
  }
}
