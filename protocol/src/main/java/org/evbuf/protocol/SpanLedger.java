package org.evbuf.protocol;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where the events of a span are. The first five are as in {@link Ledger}. Numbers are unsigned.
 *
 * @param finished deleted by a filter or an archiver, or discarded
 * @param uncertain how many more may be finished. It is 0 unless the buffer remembers only the
 *     total of a wider span, in which some numbers never began
 * @param firstUnfinished the span's lowest event that is still held
 * @param reached the run's highest event that began, or the span's last if that is lower; nothing
 *     if the run has not come to the span. While a group is stopped, only the span's own are asked
 */
public record SpanLedger(
    long firstEvent,
    long filling,
    long ready,
    long claimed,
    long kept,
    long quarantined,
    long finished,
    long uncertain,
    Optional<Long> firstUnfinished,
    Optional<Long> reached) {

  public static SpanLedger empty(long firstEvent) {
    return new SpanLedger(firstEvent, 0, 0, 0, 0, 0, 0, 0, Optional.empty(), Optional.empty());
  }

  /** Adds another group's share of the same span. */
  public SpanLedger plus(SpanLedger other) {
    return new SpanLedger(
        firstEvent,
        filling + other.filling,
        ready + other.ready,
        claimed + other.claimed,
        kept + other.kept,
        quarantined + other.quarantined,
        finished + other.finished,
        uncertain + other.uncertain,
        Stream.concat(firstUnfinished.stream(), other.firstUnfinished.stream())
            .min(Long::compareUnsigned),
        Stream.concat(reached.stream(), other.reached.stream()).max(Long::compareUnsigned));
  }

  /** Given that exactly so many have begun. Those that are not held have finished. */
  public SpanLedger withBegun(long events) {
    return new SpanLedger(
        firstEvent,
        filling,
        ready,
        claimed,
        kept,
        quarantined,
        finished + events - begun(),
        0,
        firstUnfinished,
        reached);
  }

  /** Up to {@link #uncertain} more may have begun. */
  public long begun() {
    return filling + ready + claimed + kept + quarantined + finished;
  }

  /**
   * The number up to which every event of the span that had begun before the call is finished, if
   * there is one. A later call gives a lower one if a readout begins such an event late.
   */
  public Optional<Long> finishedThrough() {
    return firstUnfinished.isEmpty()
        ? reached
        : firstUnfinished.filter(event -> event != firstEvent).map(event -> event - 1);
  }
}
