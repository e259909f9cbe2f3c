package org.evbuf.server.events;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Incomplete;

/** Lists a group's stuck or newest events. It looks at the ends of the lists, and at the claims. */
public final class Listings {
  /** How far back in a queue it looks for complete events. */
  private static final int MAX_STEPS = 4096;

  private final EventIndex index;

  Listings(EventIndex index) {
    this.index = index;
  }

  public List<HeldEvent> list(long runNumber, HeldEvent.Listing listing, int max) {
    Run run = index.runs.get(runNumber);
    if (run == null) {
      return List.of();
    }
    Predicate<Event> wanted = event -> run.types.isAmong(event.type, listing.types());
    Stream<Event> events =
        switch (listing.kind()) {
          case OLDEST_FILLING -> run.filling.leading(max, event -> true).stream();
          case OLDEST_CLAIMED ->
              ofRun(run, index.leased).sorted(Comparator.comparingLong(event -> event.order));
          case NEWEST_COMPLETE ->
              Stream.of(
                      run.waitingLists()
                          .filter(list -> list.last != null && wanted.test(list.last))
                          .flatMap(list -> newestComplete(list.lastFirst(), max)),
                      newestComplete(
                          index
                              .backoff
                              .latestFirst()
                              .filter(event -> event.run.equals(run) && wanted.test(event)),
                          max),
                      ofRun(run, index.promised).filter(Listings::complete),
                      ofRun(run, index.leased).filter(Listings::complete))
                  .flatMap(Function.identity())
                  .filter(wanted)
                  .sorted((one, other) -> Long.compareUnsigned(other.number, one.number));
        };
    return events.limit(max).map(this::describe).toList();
  }

  /** Adds the group's lists of a block's events to its counts. */
  public BlockShare withEvents(long run, BlockLedger ledger) {
    return index.blocks.withEvents(Objects.requireNonNull(index.runs.get(run)), ledger);
  }

  /** The event if it is claimed. */
  public List<HeldEvent> claimed(long run, long number) {
    Event event = index.find(run, number);
    return event == null || event.token == 0 ? List.of() : List.of(describe(event));
  }

  private static Stream<Event> ofRun(Run run, EventList list) {
    return list.all().stream().filter(event -> event.run.equals(run));
  }

  private static Stream<Event> newestComplete(Stream<Event> newestFirst, int max) {
    return newestFirst.limit(MAX_STEPS).filter(Listings::complete).limit(max);
  }

  private static boolean complete(Event event) {
    return (event.incomplete == Incomplete.NO || event.incomplete == Incomplete.LEFT_OUT)
        && !(event.isKept() && IntStream.range(0, event.subdetectors).anyMatch(event::isFreed));
  }

  private HeldEvent describe(Event event) {
    long nowMs = index.clockMs.getAsLong();
    Optional<HeldEvent.Holder> holder =
        event.token == 0
            ? Optional.empty()
            : Optional.of(
                new HeldEvent.Holder(
                    event.worker,
                    event.workerName,
                    event.queue(),
                    event.token,
                    event.attempt(),
                    event.renewals,
                    Math.max(0, event.deadlineMs - nowMs)));
    return new HeldEvent(
        event.number,
        nowMs - event.sinceMs,
        event.absent(false),
        event.absent(true),
        holder,
        event.typeName());
  }
}
