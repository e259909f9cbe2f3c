package org.evbuf.simulator.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.checker.Rules;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.world.Violation;

/** What one read must return, and what it may not. */
record ReadRules(RunHistory run, Span span, Selection selection) {
  /** Checks that the fragments were asked for, and are in order. */
  Set<Key> keysOf(List<Fragment> fragments) {
    Set<Key> keys = new HashSet<>();
    Key previous = null;
    for (Fragment fragment : fragments) {
      Key key = new Key(run.run, fragment.event(), fragment.subdetector());
      require(asksFor(key), "%s was not asked for", key);
      boolean inOrder =
          previous == null || compare(key, previous.event(), previous.subdetector()) > 0;
      require(inOrder, "%s came out of order", key);
      keys.add(key);
      previous = key;
    }
    return keys;
  }

  /** Checks the keys against what had been saved and deleted when the read began. */
  void requireCurrent(Set<Key> returned, long sentAt, Rules rules) {
    for (EventHistory event : run.events(span.firstEvent(), span.lastEvent())) {
      for (KeyHistory history : event.keys) {
        Key key = history.key;
        if (returned.contains(key)) {
          require(!event.deletedBefore(sentAt), "%s was read after its deletion", key);
        } else if (asksFor(key)) {
          require(
              rules.readMayLack(
                  history.knownStoredAt(),
                  sentAt,
                  new PartialRules(run.settings).mayBeGone(event, key.subdetector())),
              "a read missed %s, which was saved before it began",
              key);
        }
      }
    }
  }

  private boolean asksFor(Key key) {
    return selection.includes(key.subdetector())
        && compare(key, span.firstEvent(), span.firstSubdetector()) >= 0
        && compare(key, span.lastEvent(), span.lastSubdetector()) <= 0;
  }

  private static int compare(Key key, long event, int subdetector) {
    int byEvent = Long.compareUnsigned(key.event(), event);
    return byEvent != 0 ? byEvent : Integer.compare(key.subdetector(), subdetector);
  }

  @FormatMethod
  private static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new Violation(Violation.Rule.READS_SEE_ALL_SAVED, format, arguments);
    }
  }
}
