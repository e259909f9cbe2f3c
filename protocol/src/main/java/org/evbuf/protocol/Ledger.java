package org.evbuf.protocol;

/**
 * Where a run's events are. {@code begun} is counted by itself and equals the sum of the next seven
 * and {@code discarded}.
 *
 * @param kept includes those that an archiver holds, as does {@code quarantined}
 * @param deleted finished by a filter
 * @param archived finished by an archiver
 * @param incomplete how many of those begun went on without all their fragments
 * @param discarded given up unfiltered, with the rest of their closed run
 * @param replayed how many of the incomplete ones are {@link Incomplete#REPLAYED}
 */
public record Ledger(
    long begun,
    long filling,
    long ready,
    long claimed,
    long kept,
    long quarantined,
    long deleted,
    long archived,
    long incomplete,
    long discarded,
    long replayed) {
  public static final Ledger EMPTY = new Ledger(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Of a run in which no replay has marked an event. */
  public Ledger(
      long begun,
      long filling,
      long ready,
      long claimed,
      long kept,
      long quarantined,
      long deleted,
      long archived,
      long incomplete,
      long discarded) {
    this(
        begun,
        filling,
        ready,
        claimed,
        kept,
        quarantined,
        deleted,
        archived,
        incomplete,
        discarded,
        0);
  }

  public Ledger plus(Ledger other) {
    return new Ledger(
        begun + other.begun,
        filling + other.filling,
        ready + other.ready,
        claimed + other.claimed,
        kept + other.kept,
        quarantined + other.quarantined,
        deleted + other.deleted,
        archived + other.archived,
        incomplete + other.incomplete,
        discarded + other.discarded,
        replayed + other.replayed);
  }

  /** The events that still take up space. */
  public long held() {
    return filling + ready + claimed + kept + quarantined;
  }
}
