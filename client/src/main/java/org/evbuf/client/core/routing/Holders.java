package org.evbuf.client.core.routing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What a client has heard of which group holds which range. It stays empty while all ranges stay at
 * home.
 */
public final class Holders {
  private static final int MAX_SLOTS = 8192;
  private static final int MAX_RANGES_PER_SLOT = 16;

  /** Longer than a writer takes to offer a fragment again, and an owner to answer it. */
  private static final int LAPSE_MS = 2_000;

  private static final long NEVER_SEEN = Long.MIN_VALUE / 2;

  private record Key(long run, int slot) {}

  private record Heard(int group, boolean ruled) {}

  private static final class Slot {
    final NavigableMap<Long, Heard> groupByRange = new TreeMap<>(Long::compareUnsigned);
    long unruledSinceMs;
    long unruledSeenMs = NEVER_SEEN;
  }

  /** The least recently used first. */
  private final Map<Key, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);

  /** The event's group if that is known, and otherwise the one that got its slot's last range. */
  public int likelyGroup(RunPlacement run, int slot, long event) {
    Map.Entry<Long, Heard> last = lastHeard(run, slot, event);
    int standIn = run.standIns()[slot];
    return last != null && last.getValue().group == standIn ? standIn : run.groups()[slot];
  }

  public boolean isKnownToHold(int group, RunPlacement run, long event) {
    Map.Entry<Long, Heard> last = lastHeard(run, run.placement().slotOf(event), event);
    return last != null
        && last.getValue().equals(new Heard(group, true))
        && last.getKey() == run.placement().rangeOf(event);
  }

  public void learn(int group, RunPlacement run, long event) {
    Slot slot = slotOf(run, event);
    long range = run.placement().rangeOf(event);
    Heard before = slot.groupByRange.put(range, new Heard(group, true));
    if (before == null || !before.ruled) {
      slot.unruledSeenMs = NEVER_SEEN;
    }
    trim(slot, range);
  }

  /** A forecast decides only which group is tried first. */
  void expect(Reply.Forecast news) {
    Slot slot = slotOf(new Key(news.run(), news.slot()));
    slot.groupByRange.merge(
        news.range(), new Heard(news.group(), false), (old, newer) -> old.ruled ? old : newer);
    trim(slot, news.range());
  }

  private static void trim(Slot slot, long range) {
    if (slot.groupByRange.size() > MAX_RANGES_PER_SLOT) {
      long lowest = slot.groupByRange.firstKey();
      slot.groupByRange.remove(lowest == range ? slot.groupByRange.lastKey() : lowest);
    }
  }

  /** Neither group has taken the event. Returns for how long its slot's ranges have fared so. */
  public long onUnruled(RunPlacement run, long event, long nowMs) {
    Slot slot = slotOf(run, event);
    slot.unruledSinceMs = nowMs - slot.unruledSeenMs > LAPSE_MS ? nowMs : slot.unruledSinceMs;
    slot.unruledSeenMs = nowMs;
    return nowMs - slot.unruledSinceMs;
  }

  private Map.@Nullable Entry<Long, Heard> lastHeard(RunPlacement run, int slot, long event) {
    Slot known = slots.isEmpty() ? null : slots.get(new Key(run.run().run(), slot));
    return known == null ? null : known.groupByRange.floorEntry(run.placement().rangeOf(event));
  }

  private Slot slotOf(RunPlacement run, long event) {
    return slotOf(new Key(run.run().run(), run.placement().slotOf(event)));
  }

  private Slot slotOf(Key key) {
    if (slots.size() > MAX_SLOTS) {
      slots.remove(slots.keySet().iterator().next());
    }
    return slots.computeIfAbsent(key, first -> new Slot());
  }
}
