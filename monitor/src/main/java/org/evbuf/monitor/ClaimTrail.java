package org.evbuf.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Queue;

/**
 * Compares successive lists of a run's claims. An event that shows up in a later attempt was not
 * finished by its former holder. One list could not tell that holder from one who clears up after
 * it.
 */
final class ClaimTrail {
  /** Fewer may be due to a bad event or two. */
  static final int LEAST_CLAIMS = 10;

  /** Longer than any claim that is not yet named as overdue. */
  private static final long MEMORY_MS = 30_000;

  private record Seen(String worker, int attempt, long eventAgeMs, long atMs) {}

  private final long run;
  private final Map<Long, Seen> byEvent = new HashMap<>();
  private final List<Seen> unfinished = new ArrayList<>();

  ClaimTrail(long run) {
    this.run = run;
  }

  void add(List<HeldEvent> claimed, long nowMs) {
    byEvent.values().removeIf(seen -> nowMs - seen.atMs > MEMORY_MS);
    unfinished.removeIf(seen -> nowMs - seen.atMs > MEMORY_MS);
    for (HeldEvent event : claimed) {
      HeldEvent.Holder holder = event.holder().orElseThrow();
      if (holder.queue() == Queue.KEPT) {
        continue;
      }
      String worker = ClientName.orNumber(holder.name(), Long.toString(holder.worker()));
      Seen former =
          byEvent.put(event.event(), new Seen(worker, holder.attempt(), event.ageMs(), nowMs));
      // An event's age starts anew when it is passed to the next stage.
      if (former != null
          && former.attempt < holder.attempt()
          && former.eventAgeMs < event.ageMs()) {
        unfinished.add(former);
      }
    }
  }

  /** The worst first. */
  List<Hoarder> hoarders() {
    return unfinished.stream().collect(groupingBy(Seen::worker, counting())).entrySet().stream()
        .filter(worker -> worker.getValue() >= LEAST_CLAIMS)
        .map(worker -> new Hoarder(run, worker.getKey(), worker.getValue()))
        .sorted(Comparator.comparingLong(Hoarder::claims).reversed().thenComparing(Hoarder::name))
        .toList();
  }
}
