package org.evbuf.server.events;

import org.evbuf.protocol.Ledger;

/** Counts events by {@link Stage}, with quarantined ones apart. */
final class StageCounts {
  private final long[] counts = new long[Stage.ALL.length];
  private long quarantined;

  void add(Event event, int change) {
    if (event.quarantined && event.stage != Stage.GONE) {
      quarantined += change;
    } else {
      counts[event.stage.ordinal()] += change;
    }
  }

  Ledger ledger(
      long begun, long deleted, long archived, long incomplete, long discarded, long replayed) {
    return new Ledger(
        begun,
        counts[Stage.FILLING.ordinal()],
        counts[Stage.READY.ordinal()],
        counts[Stage.CLAIMED.ordinal()],
        counts[Stage.KEPT.ordinal()] + counts[Stage.ARCHIVING.ordinal()],
        quarantined,
        deleted,
        archived,
        incomplete,
        discarded,
        replayed);
  }
}
