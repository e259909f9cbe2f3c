package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.events.Fate;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * The puts and keeps that this node's replicas have dropped. Any failover can leave some that
 * nobody was told of, and a replica can't tell those from ones that were saved and that a restored
 * machine has forgotten. So each stays until its group shows the same, a dump has it, or room runs
 * out.
 */
public final class DroppedEntries {
  /** The least that an entry's head counts as, which bounds their number in the manifest. */
  private static final int LEAST_HEAD_BYTES = 1024;

  private final Segments segments;
  private final int maxHeadBytes;
  private final LongSupplier clockMs;

  /** In the order of their drops. */
  private final List<DroppedEntry> entries = new ArrayList<>();

  /** See {@link Space#roomForDroppedBytes}. */
  private long aboveReserveBytes;

  private long freed;
  private long freedMissed;
  private boolean dirty;

  DroppedEntries(Recovery recovery, LongSupplier clockMs) {
    segments = recovery.segments();
    maxHeadBytes = recovery.sizes().segmentBytes();
    this.clockMs = clockMs;
  }

  public List<DroppedEntry> all() {
    return Collections.unmodifiableList(entries);
  }

  /**
   * Takes over an entry that is being dropped, if it has a put or a keep, and says whether it did.
   *
   * @param unanswered see {@link Fates#unanswered}
   */
  boolean keep(int group, StoredEntry entry, boolean unanswered) {
    int count = PayloadKey.ofEntry(entry.command).size() + Fate.keepsOf(entry.command).size();
    if (count == 0 || entry.valuesPosition() == StateMachine.NO_VALUES) {
      return false;
    }
    Fates fates = new Fates(Collections.nCopies(count, Fate.OPEN), unanswered);
    entries.add(new DroppedEntry(group, entry, fates, clockMs.getAsLong()));
    dirty = true;
    return true;
  }

  /** Takes what the entry's group shows of it. Call {@link #freeShown} after the last. */
  public void learn(DroppedEntry entry, List<Fate> shown) {
    Fates before = entry.fates;
    entry.fates = before.after(shown);
    dirty |= !entry.fates.equals(before);
  }

  public void freeShown() {
    free(entry -> entry.fates.unshown() == 0);
  }

  /**
   * Frees entries until the rest fit. First go the oldest of those that need no operator. Then go
   * the newest, since the end of a log is the least likely to have been answered.
   *
   * @param settledMs those that were dropped later stay, as their resends may be on their way
   */
  public void fitInto(Space space, long settledMs) {
    aboveReserveBytes = space.roomForBegunBytes() > 0 ? bytesOf(entries) : aboveReserveBytes;
    long maxBytes = space.roomForDroppedBytes(aboveReserveBytes);
    List<DroppedEntry> settled =
        entries.stream().filter(each -> each.sinceMs <= settledMs).toList();
    long bytes = bytesOf(settled);
    long headBytes = settled.stream().mapToLong(DroppedEntries::headBytesOf).sum();
    if (bytes <= maxBytes && headBytes <= maxHeadBytes) {
      return;
    }
    List<DroppedEntry> inTurn = new ArrayList<>(settled);
    inTurn.removeIf(entry -> entry.fates.mayBeMissed() == 0);
    Collections.reverse(inTurn);
    inTurn.addAll(0, settled.stream().filter(entry -> entry.fates.mayBeMissed() == 0).toList());
    int count = 0;
    for (; bytes > maxBytes || headBytes > maxHeadBytes; count++) {
      bytes -= inTurn.get(count).stored.bytes();
      headBytes -= headBytesOf(inTurn.get(count));
    }
    giveUp(Set.copyOf(inTurn.subList(0, count))::contains);
  }

  private static long bytesOf(List<DroppedEntry> some) {
    return some.stream().mapToLong(entry -> entry.stored.bytes()).sum();
  }

  private static long headBytesOf(DroppedEntry entry) {
    return Math.max(LEAST_HEAD_BYTES, entry.stored.valuesOffset);
  }

  /** A damaged entry can't be copied forward, and would keep its whole segment for good. */
  public void giveUpIfDamaged(StoredEntry stored, ByteBuf bytes) {
    if (!stored.isIntactIn(bytes)) {
      giveUp(entry -> entry.stored == stored);
    }
  }

  private void giveUp(Predicate<DroppedEntry> which) {
    entries.stream().filter(which).forEach(entry -> countAsFreed(entry.fates));
    free(which);
  }

  private void countAsFreed(Fates fates) {
    freed += fates.unshown();
    freedMissed += fates.mayBeMissed();
  }

  private void free(Predicate<DroppedEntry> which) {
    entries.stream().filter(which).forEach(entry -> entry.stored.release(segments));
    dirty |= entries.removeIf(entry -> !entry.stored.retained());
  }

  public DroppedPuts counts() {
    return new DroppedPuts(
        entries.stream().mapToLong(entry -> entry.fates.unshown()).sum(),
        entries.stream().mapToLong(entry -> entry.fates.missed()).sum(),
        freed,
        freedMissed,
        entries.stream()
            .mapToLong(entry -> entry.fates.mayBeMissed() - entry.fates.missed())
            .sum());
  }

  /** What a dump of them all earns. */
  DumpReceipt.Dropped receipt() {
    return new DumpReceipt.Dropped(
        entries.stream().map(DroppedEntries::nameOf).toList(), freed, freedMissed);
  }

  public void release(DumpReceipt.Dropped dumped) {
    Set<DumpReceipt.Entry> names = Set.copyOf(dumped.entries());
    free(entry -> names.contains(nameOf(entry)));
    freed = Math.max(0, freed - dumped.freed());
    freedMissed = Math.max(0, freedMissed - dumped.freedMissed());
  }

  private static DumpReceipt.Entry nameOf(DroppedEntry entry) {
    return new DumpReceipt.Entry(entry.group, entry.stored.digest());
  }

  /** Whether they have changed since the last {@link #save}. */
  public boolean dirty() {
    return dirty;
  }

  /** For a checkpoint that is being cut. */
  public Manifest.Dropped save() {
    dirty = false;
    return new Manifest.Dropped(
        entries.stream().map(DroppedEntry::save).toList(), aboveReserveBytes, freed, freedMissed);
  }

  /** No promise rests on these entries, so damage to one is no reason to distrust the disk. */
  void restore(Manifest.Dropped saved, IntPredicate wantedGroups, Recovery recovery) {
    aboveReserveBytes = saved.aboveReserveBytes();
    freed = saved.freed();
    freedMissed = saved.freedMissed();
    for (Manifest.DroppedEntry each : saved.entries()) {
      if (wantedGroups.test(each.group())) {
        restore(each, headOf(each, recovery));
      }
    }
  }

  private static @Nullable Frame headOf(Manifest.DroppedEntry saved, Recovery recovery) {
    try {
      ByteBuf head = recovery.read(saved.place().position(), saved.headBytes());
      return Frame.withHeadAt(head, 0, saved.headBytes());
    } catch (UncheckedIOException deadSector) {
      return null;
    }
  }

  private void restore(Manifest.DroppedEntry saved, @Nullable Frame frame) {
    if (frame != null
        && saved.place().matches(frame)
        && frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry entry) {
      StoredEntry stored = new StoredEntry(entry, frame, saved.place().position(), 0, segments);
      entries.add(new DroppedEntry(saved.group(), stored, saved.fates(), clockMs.getAsLong()));
    } else {
      countAsFreed(saved.fates());
    }
  }
}
