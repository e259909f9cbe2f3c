package org.evbuf.server.replica;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.server.events.Fate;

/**
 * What is known of each fragment or keep of a dropped entry.
 *
 * @param unanswered whether only this node could have answered the entry, and has not
 */
record Fates(List<Fate> each, boolean unanswered) {
  /** With what its group shows now. */
  Fates after(List<Fate> shown) {
    return new Fates(
        IntStream.range(0, each.size())
            .mapToObj(place -> each.get(place).after(shown.get(place)))
            .toList(),
        unanswered);
  }

  long unshown() {
    return each.size() - count(Fate.SAME);
  }

  /** How many may have been saved, and seem not to have reached their events. */
  long missed() {
    return unanswered ? 0 : count(Fate.ABSENT, Fate.MISSED);
  }

  /** Likewise, with those of which nothing is known. */
  long mayBeMissed() {
    return unanswered ? 0 : count(Fate.OPEN, Fate.ABSENT, Fate.MISSED);
  }

  long count(Fate... wanted) {
    return each.stream().filter(Arrays.asList(wanted)::contains).count();
  }
}
