package org.evbuf.server.capacity;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.store.Room;

/** How much of its share of this node each run takes. A share fills as a smaller node would. */
final class ShareGauges {
  private record Use(int sharePercent, boolean closed, Room room, Room deleted) {
    Use plus(Use other) {
      return new Use(
          Math.max(sharePercent, other.sharePercent),
          closed || other.closed,
          room.plus(other.room),
          deleted.plus(other.deleted));
    }

    int permilleOfShare(Room taken, Room whole) {
      return (int) Math.min(1000, 1000 * taken.partOf(whole) * 100 / sharePercent);
    }
  }

  private final Map<Long, FillWarning> warnings = new HashMap<>();
  private final Map<Long, ShareSignal> signals = new TreeMap<>();
  private final Set<Long> fullOfDeleted = new HashSet<>();
  private final Map<Long, Room> left = new HashMap<>();
  private boolean lagCouldFillAny;

  /** {@code whole} is the node's room for events, taken or not. */
  void survey(
      Iterable<EventReplica> replicas, Room whole, Backlog backlog, long putDelayMs, long nowMs) {
    Map<Long, Use> uses = new TreeMap<>();
    for (EventReplica replica : replicas) {
      replica
          .queries()
          .forEachRunWithShare(
              (config, room, deleted) ->
                  uses.merge(
                      config.run(),
                      new Use(config.settings().maxFillPercent(), config.closed(), room, deleted),
                      Use::plus));
    }
    // A farm that keeps up leaves no event here, though a late readout may hold a whole share.
    backlog.forEachRunWithShare(
        (run, percent) -> uses.putIfAbsent(run, new Use(percent, false, Room.NONE, Room.NONE)));
    left.clear();
    warnings.keySet().retainAll(uses.keySet());
    signals.keySet().retainAll(uses.keySet());
    fullOfDeleted.clear();
    lagCouldFillAny = false;
    uses.forEach((run, use) -> update(run, use, whole, backlog, putDelayMs, nowMs));
  }

  private void update(long run, Use use, Room whole, Backlog backlog, long putDelayMs, long nowMs) {
    left.put(run, whole.times(use.sharePercent / 100.0).minus(use.room));
    int permille = use.permilleOfShare(use.room, whole);
    if (use.permilleOfShare(use.deleted, whole) > 500) {
      fullOfDeleted.add(run);
    }
    FillWarning warning = warnings.computeIfAbsent(run, first -> new FillWarning());
    warning.update(
        permille, permille, use.permilleOfShare(backlog.of(run), whole), putDelayMs, nowMs);
    lagCouldFillAny |=
        FillWarning.dependsOnLag(permille, use.permilleOfShare(backlog.mostOf(run), whole));
    ShareSignal last = signals.get(run);
    boolean usedUp =
        permille >= (last != null && last.usedUp() ? CapacityMonitor.RESUME_PERMILLE : 1000);
    // A closed run has no trigger to pause, but its results may still grow.
    signals.put(
        run, new ShareSignal(run, warning.raised() && !use.closed, usedUp ? 1000 : permille));
  }

  /** As much of {@code more} as the run's share has left, or all of it if there is no share. */
  Room withinShare(long run, Room more) {
    return more.least(left.getOrDefault(run, more));
  }

  Collection<ShareSignal> signals() {
    return signals.values();
  }

  Set<Long> fullOfDeleted() {
    return Set.copyOf(fullOfDeleted);
  }

  boolean lagCouldFillAny() {
    return lagCouldFillAny;
  }

  boolean anyHalfUsed() {
    return !signals.isEmpty() && signals().stream().anyMatch(share -> share.fillPermille() >= 500);
  }
}
