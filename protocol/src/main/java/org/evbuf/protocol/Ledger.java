package org.evbuf.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
 * @param stages the ready and claimed ones by filter stage, if the run names its stages
 * @param types the events by trigger type, if the run has any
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
    long replayed,
    List<Stage> stages,
    List<OfType> types) {
  /** One filter stage's events. */
  public record Stage(String name, long ready, long claimed) {}

  /**
   * One trigger type's events.
   *
   * @param kept includes the quarantined ones
   */
  public record OfType(String name, long begun, long filling, long ready, long claimed, long kept) {
    public static OfType none(String name) {
      return new OfType(name, 0, 0, 0, 0, 0);
    }

    /** Deleted, archived or discarded. */
    public long finished() {
      return begun - filling - ready - claimed - kept;
    }

    private OfType plus(int sign, OfType other) {
      return new OfType(
          name,
          begun + sign * other.begun,
          filling + sign * other.filling,
          ready + sign * other.ready,
          claimed + sign * other.claimed,
          kept + sign * other.kept);
    }
  }

  public Ledger {
    stages = List.copyOf(stages);
    types = List.copyOf(types);
  }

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
        0,
        List.of(),
        List.of());
  }

  public Ledger withStages(List<Stage> counted) {
    return with(counted, types);
  }

  public Ledger withTypes(List<OfType> counted) {
    return with(stages, counted);
  }

  private Ledger with(List<Stage> byStage, List<OfType> byType) {
    return new Ledger(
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
        replayed,
        byStage,
        byType);
  }

  public Ledger plus(Ledger other) {
    return plus(1, other);
  }

  private Ledger plus(int sign, Ledger other) {
    Map<String, Stage> byName = new LinkedHashMap<>();
    stages.forEach(stage -> byName.put(stage.name, stage));
    for (Stage more : other.stages) {
      Stage sum = byName.getOrDefault(more.name, new Stage(more.name, 0, 0));
      byName.put(
          more.name,
          new Stage(more.name, sum.ready + sign * more.ready, sum.claimed + sign * more.claimed));
    }
    Map<String, OfType> byType = new LinkedHashMap<>();
    types.forEach(type -> byType.put(type.name, type));
    for (OfType more : other.types) {
      byType.put(
          more.name, byType.getOrDefault(more.name, OfType.none(more.name)).plus(sign, more));
    }
    return new Ledger(
        begun + sign * other.begun,
        filling + sign * other.filling,
        ready + sign * other.ready,
        claimed + sign * other.claimed,
        kept + sign * other.kept,
        quarantined + sign * other.quarantined,
        deleted + sign * other.deleted,
        archived + sign * other.archived,
        incomplete + sign * other.incomplete,
        discarded + sign * other.discarded,
        replayed + sign * other.replayed,
        List.copyOf(byName.values()),
        List.copyOf(byType.values()));
  }

  public Ledger minus(Ledger other) {
    return plus(-1, other);
  }

  /** The events that still take up space. */
  public long held() {
    return filling + ready + claimed + kept + quarantined;
  }
}
