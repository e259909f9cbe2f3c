package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Request;

/**
 * Who last gave an order on each setting, span or claim of a run in a group's present term, and
 * when. An order of unknown age must not undo or repeat one that may be later. One that changed
 * nothing counts too.
 */
public final class RecentOrders {
  static final int MAX_SETTINGS = 16_384;

  /** A node owns many groups of events. */
  private static final int MAX_MARKS_AND_TAKE_BACKS = 256;

  private enum Part {
    OPENING,
    INCOMPLETE_AFTER,
    QUARANTINE_AFTER,
    MAX_STOPPED,
    MAX_FILL,
    HOLDS
  }

  private record Marked(long firstEvent, long lastEvent) {}

  private record TakenBack(long event) {}

  /** {@code part} is one of the above, or the number of a subdetector. */
  private record Setting(long run, Object part) {}

  private record Given(long connection, long atMs) {}

  /** The oldest comes first. */
  private final Map<Setting, Given> latest = new LinkedHashMap<>();

  private final int mostKept;

  /** The latest of the orders that are no longer kept, which may have been on anything. */
  private Given forgotten;

  /** The same, of other connections than that one's. */
  private long othersForgottenMs;

  /** The controller's. */
  public RecentOrders(long termBeganMs) {
    this(termBeganMs, MAX_SETTINGS);
  }

  private RecentOrders(long termBeganMs, int mostKept) {
    this.mostKept = mostKept;
    forgotten = new Given(0, termBeganMs);
    othersForgottenMs = termBeganMs;
  }

  public static RecentOrders ofEvents(long termBeganMs) {
    return new RecentOrders(termBeganMs, MAX_MARKS_AND_TAKE_BACKS);
  }

  /** While this is remembered, so is every order on the run. */
  public void onOpened(long run, long atMs) {
    latest.putIfAbsent(new Setting(run, Part.OPENING), new Given(0, atMs));
    forgetOldest();
  }

  /** For a group that first hears of the run. */
  public void onOpened(long run) {
    onOpened(run, forgotten.atMs);
  }

  public void onCarriedOut(Request.Ticketed send) {
    long connection = send.origin().map(OrderOrigin::connection).orElse(0L);
    Given given = new Given(connection, send.ticket().issuedMs());
    for (Setting setting : settingsOf(send.order())) {
      latest.remove(setting);
      latest.put(setting, given);
    }
    forgetOldest();
  }

  public boolean mayHaveOvertaken(Request.Ticketed send) {
    if (send.origin().isEmpty()) {
      return false;
    }
    OrderOrigin origin = send.origin().get();
    long earliestMs = send.ticket().issuedMs() - origin.ageMs();
    return settingsOf(send.order()).stream()
        .anyMatch(setting -> mayBeSetSince(setting, earliestMs, origin.connection()));
  }

  private boolean mayBeSetSince(Setting setting, long sinceMs, long exceptBy) {
    Given last = latest.get(setting);
    if (last != null) {
      return last.connection != exceptBy && last.atMs >= sinceMs;
    }
    long forgottenMs = forgotten.connection == exceptBy ? othersForgottenMs : forgotten.atMs;
    return forgottenMs >= sinceMs && !latest.containsKey(new Setting(setting.run, Part.OPENING));
  }

  private void forgetOldest() {
    for (Iterator<Given> oldest = latest.values().iterator(); latest.size() > mostKept; ) {
      Given next = oldest.next();
      if (next.connection != forgotten.connection) {
        othersForgottenMs = forgotten.atMs;
      }
      forgotten = new Given(next.connection, Math.max(forgotten.atMs, next.atMs));
      oldest.remove();
    }
  }

  private static List<Setting> settingsOf(Request.Order order) {
    if (order instanceof Request.Expect expect) {
      return settings(expect.run(), expect.subdetectors());
    } else if (order instanceof Request.ChangeRun change) {
      List<Part> parts = new ArrayList<>();
      change.change().incompleteAfterMs().ifPresent(any -> parts.add(Part.INCOMPLETE_AFTER));
      change.change().quarantineAfter().ifPresent(any -> parts.add(Part.QUARANTINE_AFTER));
      change.change().maxStoppedPercent().ifPresent(any -> parts.add(Part.MAX_STOPPED));
      change.change().maxFillPercent().ifPresent(any -> parts.add(Part.MAX_FILL));
      change.change().hold().ifPresent(any -> parts.add(Part.HOLDS));
      return settings(change.run(), parts);
    } else if (order instanceof Request.MarkIncomplete mark && !mark.replayed()) {
      return List.of(new Setting(mark.run(), new Marked(mark.firstEvent(), mark.lastEvent())));
    } else if (order instanceof Request.TakeBack takeBack) {
      return List.of(new Setting(takeBack.run(), new TakenBack(takeBack.event())));
    }
    return List.of();
  }

  private static List<Setting> settings(long run, List<?> parts) {
    return parts.stream().map(part -> new Setting(run, part)).toList();
  }
}
