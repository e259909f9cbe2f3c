package org.evbuf.protocol;

import java.util.Optional;

/** New values for those of an open run's {@link RunSettings} that can change. The rest stay. */
public record RunChange(
    Optional<Integer> incompleteAfterMs,
    Optional<Integer> quarantineAfter,
    Optional<Integer> maxStoppedPercent) {
  public static final RunChange NONE =
      new RunChange(Optional.empty(), Optional.empty(), Optional.empty());

  public RunChange {
    // Refuses what a run could not be opened with.
    var unused = changed(RunSettings.of(1), incompleteAfterMs, quarantineAfter, maxStoppedPercent);
  }

  /** It also holds for the events that are filling already. 0 is for ever. */
  public RunChange withIncompleteAfterMs(int ms) {
    return new RunChange(Optional.of(ms), quarantineAfter, maxStoppedPercent);
  }

  /** It holds from each event's next failed claim on. */
  public RunChange withQuarantineAfter(int claims) {
    return new RunChange(incompleteAfterMs, Optional.of(claims), maxStoppedPercent);
  }

  public RunChange withMaxStoppedPercent(int percent) {
    return new RunChange(incompleteAfterMs, quarantineAfter, Optional.of(percent));
  }

  public RunSettings applyTo(RunSettings settings) {
    return changed(settings, incompleteAfterMs, quarantineAfter, maxStoppedPercent);
  }

  private static RunSettings changed(
      RunSettings old,
      Optional<Integer> incompleteAfterMs,
      Optional<Integer> quarantineAfter,
      Optional<Integer> maxStoppedPercent) {
    return old.withIncompleteAfterMs(incompleteAfterMs.orElse(old.incompleteAfterMs()))
        .withQuarantineAfter(quarantineAfter.orElse(old.quarantineAfter()))
        .withMaxStoppedPercent(maxStoppedPercent.orElse(old.maxStoppedPercent()));
  }
}
