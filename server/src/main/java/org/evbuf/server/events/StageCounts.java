package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Stages;

/** Counts held events by state and stage, with quarantined ones apart. */
final class StageCounts {
  private final int[] waiting = new int[Stages.ARCHIVE + 1];
  private final int[] claimed = new int[Stages.ARCHIVE + 1];
  private final int[] failing = new int[Stages.ARCHIVE + 1];
  private int filling;
  private int quarantined;

  void add(Event event, int change) {
    if (isFailing(event)) {
      failing[event.stage] += change;
    }
    if (event.state == EventState.FILLING) {
      filling += change;
    } else if (event.quarantined && event.isKept()) {
      quarantined += change;
    } else if (event.state == EventState.WAITING) {
      waiting[event.stage] += change;
    } else if (event.state == EventState.CLAIMED) {
      claimed[event.stage] += change;
    }
  }

  /** One lost lease is no fault of a worker's. An archiver releases only what it can't write. */
  private static boolean isFailing(Event event) {
    return event.failures.count() > 0
        && event.state != EventState.GONE
        && (event.failures.suspect() || (event.isKept() && event.released));
  }

  /** Those on which the stage's workers keep failing, be they claimed, queued or backing off. */
  int failingIn(int stage) {
    return failing[stage];
  }

  /** With those that can't be claimed yet. */
  int waitingIn(int stage) {
    return waiting[stage];
  }

  int claimedIn(int stage) {
    return claimed[stage];
  }

  /** How many are claimed in any of the filters' stages. */
  long withFilters() {
    return ofFilters(claimed);
  }

  int allIn(int stage) {
    return waiting[stage] + claimed[stage] + (stage == Stages.ARCHIVE ? quarantined : 0);
  }

  private static long ofFilters(int[] counts) {
    long sum = 0;
    for (int stage = 0; stage < Stages.ARCHIVE; stage++) {
      sum += counts[stage];
    }
    return sum;
  }

  /** The counts of the stages with these names. */
  List<Ledger.Stage> of(List<String> names) {
    List<Ledger.Stage> stages = new ArrayList<>();
    for (int stage = 0; stage < names.size(); stage++) {
      stages.add(new Ledger.Stage(names.get(stage), waiting[stage], claimed[stage]));
    }
    return stages;
  }

  Ledger ledger(
      long begun, long deleted, long archived, long incomplete, long discarded, long replayed) {
    return new Ledger(
        begun,
        filling,
        ofFilters(waiting),
        ofFilters(claimed),
        (long) waiting[Stages.ARCHIVE] + claimed[Stages.ARCHIVE],
        quarantined,
        deleted,
        archived,
        incomplete,
        discarded,
        replayed,
        List.of(),
        List.of());
  }

  /** As the counts of one trigger type. */
  Ledger.OfType ledger(String type, long begun) {
    return new Ledger.OfType(
        type, begun, filling, ofFilters(waiting), ofFilters(claimed), allIn(Stages.ARCHIVE));
  }
}
