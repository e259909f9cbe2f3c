package org.evbuf.server.capacity;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.store.Room;

/**
 * How much of its share of this node each open run takes. A share fills as a smaller node would.
 */
final class ShareGauges {
  private record Use(int sharePercent, Room room) {
    Use plus(Use other) {
      return new Use(Math.max(sharePercent, other.sharePercent), room.plus(other.room));
    }

    int permilleOfShareIn(Room whole) {
      double part =
          Math.max(
              (double) room.diskBytes() / Math.max(1, whole.diskBytes()),
              (double) room.heapBytes() / Math.max(1, whole.heapBytes()));
      return (int) Math.min(1000, 1000 * part * 100 / sharePercent);
    }
  }

  private final Map<Long, FillWarning> warnings = new HashMap<>();
  private final Map<Long, ShareSignal> signals = new TreeMap<>();

  /** {@code whole} is the node's room for events, taken or not. */
  void survey(Iterable<EventReplica> replicas, Room whole, long putDelayMs, long nowMs) {
    Map<Long, Use> uses = new TreeMap<>();
    for (EventReplica replica : replicas) {
      replica
          .queries()
          .forEachRunWithShare(
              (config, room) ->
                  uses.merge(
                      config.run(), new Use(config.settings().maxFillPercent(), room), Use::plus));
    }
    warnings.keySet().retainAll(uses.keySet());
    signals.keySet().retainAll(uses.keySet());
    uses.forEach((run, use) -> update(run, use.permilleOfShareIn(whole), putDelayMs, nowMs));
  }

  private void update(long run, int permille, long putDelayMs, long nowMs) {
    FillWarning warning = warnings.computeIfAbsent(run, first -> new FillWarning());
    warning.update(permille, permille, putDelayMs, nowMs);
    ShareSignal last = signals.get(run);
    boolean usedUp =
        permille >= (last != null && last.usedUp() ? CapacityMonitor.RESUME_PERMILLE : 1000);
    signals.put(run, new ShareSignal(run, warning.raised(), usedUp ? 1000 : permille));
  }

  Collection<ShareSignal> signals() {
    return signals.values();
  }

  boolean anyHalfUsed() {
    return !signals.isEmpty() && signals().stream().anyMatch(share -> share.fillPermille() >= 500);
  }
}
