package org.evbuf.server.events;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.evbuf.protocol.Stages;
import org.jspecify.annotations.Nullable;

/** A run's waiting events, in a list for each stage and trigger type. */
final class StageLists {
  private static final int STAGES = Stages.ARCHIVE + 1;

  /** By type, and then by stage. */
  private @Nullable EventList[] lists = new EventList[STAGES];

  /** The list for an event to join. */
  EventList of(int stage, int type) {
    int place = type * STAGES + stage;
    if (place >= lists.length) {
      lists = Arrays.copyOf(lists, (type + 1) * STAGES);
    }
    EventList list = lists[place];
    if (list == null) {
      list = new EventList();
      lists[place] = list;
    }
    return list;
  }

  /** Null if no such event waits. */
  @Nullable EventList ifAny(int stage, int type) {
    int place = type * STAGES + stage;
    EventList list = place < lists.length ? lists[place] : null;
    return list == null || list.size == 0 ? null : list;
  }

  int size(int stage) {
    int size = 0;
    for (int place = stage; place < lists.length; place += STAGES) {
      EventList list = lists[place];
      size += list == null ? 0 : list.size;
    }
    return size;
  }

  /** Of the types' first events, the one that has waited longest. */
  @Nullable Event first(int stage) {
    Event oldest = null;
    for (int place = stage; place < lists.length; place += STAGES) {
      EventList list = lists[place];
      Event first = list == null ? null : list.first;
      if (first != null && (oldest == null || first.sinceMs < oldest.sinceMs)) {
        oldest = first;
      }
    }
    return oldest;
  }

  Stream<EventList> all() {
    return Arrays.stream(lists).filter(Objects::nonNull);
  }
}
