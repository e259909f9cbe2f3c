package org.evbuf.protocol;

import java.util.Optional;
import org.evbuf.protocol.wire.AtMost;

/** New values for those of a run's {@link RunSettings} that can change. The rest stay. */
public record RunChange(
    Optional<Integer> incompleteAfterMs,
    Optional<Integer> quarantineAfter,
    Optional<Integer> maxStoppedPercent,
    Optional<Hold> hold,
    Optional<KeptSpan> keptSpan,
    Optional<Integer> maxFillPercent) {
  public static final RunChange NONE =
      new RunChange(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty());

  /**
   * Holds a stage, so that it gives out no claims, or resumes it.
   *
   * @param stage a filter stage's name, or {@code archive}. If it is empty, a hold is of all filter
   *     stages, and a resumption of every stage
   */
  public record Hold(@AtMost(Limits.MAX_TEXT_BYTES) String stage, boolean held) {}

  public RunChange {
    // Refuses what a run could not be opened with.
    var unused =
        changed(
            RunSettings.of(1),
            incompleteAfterMs,
            quarantineAfter,
            maxStoppedPercent,
            maxFillPercent);
  }

  public RunChange(
      Optional<Integer> incompleteAfterMs,
      Optional<Integer> quarantineAfter,
      Optional<Integer> maxStoppedPercent) {
    this(
        incompleteAfterMs,
        quarantineAfter,
        maxStoppedPercent,
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  /** It also holds for the events that are filling already. 0 is for ever. */
  public RunChange withIncompleteAfterMs(int ms) {
    return new RunChange(
        Optional.of(ms), quarantineAfter, maxStoppedPercent, hold, keptSpan, maxFillPercent);
  }

  /** It holds from each event's next failed claim on. */
  public RunChange withQuarantineAfter(int claims) {
    return new RunChange(
        incompleteAfterMs, Optional.of(claims), maxStoppedPercent, hold, keptSpan, maxFillPercent);
  }

  public RunChange withMaxStoppedPercent(int percent) {
    return new RunChange(
        incompleteAfterMs, quarantineAfter, Optional.of(percent), hold, keptSpan, maxFillPercent);
  }

  public RunChange withMaxFillPercent(int percent) {
    return new RunChange(
        incompleteAfterMs,
        quarantineAfter,
        maxStoppedPercent,
        hold,
        keptSpan,
        Optional.of(percent));
  }

  public RunChange withHold(String stage, boolean held) {
    return new RunChange(
        incompleteAfterMs,
        quarantineAfter,
        maxStoppedPercent,
        Optional.of(new Hold(stage, held)),
        keptSpan,
        maxFillPercent);
  }

  public RunChange keeping(KeptSpan span) {
    return new RunChange(
        incompleteAfterMs,
        quarantineAfter,
        maxStoppedPercent,
        hold,
        Optional.of(span),
        maxFillPercent);
  }

  /** A closed run still has events to hold, resume or keep. */
  public boolean needsOpenRun() {
    return (hold.isEmpty() && keptSpan.isEmpty())
        || incompleteAfterMs.isPresent()
        || quarantineAfter.isPresent()
        || maxStoppedPercent.isPresent()
        || maxFillPercent.isPresent();
  }

  /**
   * The changed settings.
   *
   * @throws IllegalArgumentException if the run has no such stage, or too many kept spans
   */
  public RunSettings applyTo(RunSettings settings) {
    RunSettings limited =
        changed(settings, incompleteAfterMs, quarantineAfter, maxStoppedPercent, maxFillPercent);
    RunSettings held = hold.map(order -> limited.withHold(order.stage, order.held)).orElse(limited);
    return keptSpan.map(held::keeping).orElse(held);
  }

  private static RunSettings changed(
      RunSettings old,
      Optional<Integer> incompleteAfterMs,
      Optional<Integer> quarantineAfter,
      Optional<Integer> maxStoppedPercent,
      Optional<Integer> maxFillPercent) {
    return old.withIncompleteAfterMs(incompleteAfterMs.orElse(old.incompleteAfterMs()))
        .withQuarantineAfter(quarantineAfter.orElse(old.quarantineAfter()))
        .withMaxStoppedPercent(maxStoppedPercent.orElse(old.maxStoppedPercent()))
        .withMaxFillPercent(maxFillPercent.orElse(old.maxFillPercent()));
  }
}
