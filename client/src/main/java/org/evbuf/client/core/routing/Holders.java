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

  private static final class Slot {
    final NavigableMap<Long, Integer> groupByRange = new TreeMap<>(Long::compareUnsigned);
    long unruledSinceMs;
    long unruledSeenMs = NEVER_SEEN;
  }

  /** The least recently used first. */
  private final Map<Key, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);

  /** The event's group if that is known, and otherwise the one that got its slot's last range. */
  public int likelyGroup(RunPlacement run, int slot, long event) {
    Map.Entry<Long, Integer> last = lastKnown(run, slot, event);
    int standIn = run.standIns()[slot];
    return last != null && last.getValue() == standIn ? standIn : run.groups()[slot];
  }

  public boolean isKnownToHold(int group, RunPlacement run, long event) {
    Map.Entry<Long, Integer> last = lastKnown(run, run.placement().slotOf(event), event);
    return last != null
        && last.getValue() == group
        && last.getKey() == run.placement().rangeOf(event);
  }

  public void learn(int group, RunPlacement run, long event) {
    learn(group, slotOf(run, event), run.placement().rangeOf(event));
  }

  void learn(Reply.Holds news) {
    learn(news.group(), slotOf(new Key(news.run(), news.slot())), news.range());
  }

  private static void learn(int group, Slot slot, long range) {
    if (slot.groupByRange.put(range, group) == null) {
      slot.unruledSeenMs = NEVER_SEEN;
    }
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

  private Map.@Nullable Entry<Long, Integer> lastKnown(RunPlacement run, int slot, long event) {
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
