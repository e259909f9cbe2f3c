package org.evbuf.protocol;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.evbuf.protocol.wire.Since;
import org.evbuf.protocol.wire.Usually;

/**
 * A run, as the controller holds it.
 *
 * @param groupList an index into {@link ClusterMap#groupLists}
 * @param revision rises with each change that the run's groups must learn
 * @param endedAt the last event of a closed run that was given one. It is no part of the settings,
 *     so that closed runs can share those
 */
public record RunRecord(
    long run,
    RunSettings settings,
    int groupList,
    State state,
    int revision,
    @Packed(LeftOuts.Form.class) List<LeftOut> leftOut,
    Judges judges,
    Provenance provenance,
    @Usually("UNDESCRIBED") Description description,
    @Since(value = Ending.KEPT_FROM_LEVEL, droppable = true) Optional<Long> endedAt) {

  private static final Description UNDESCRIBED = Description.NONE;

  /** A run that the controller forgot, and rebuilt from its groups, goes on above this revision. */
  public static final int RESTORED_REVISION = 1 << 24;

  public RunRecord {
    leftOut = LeftOuts.of(leftOut);
  }

  /** A run that has not ended at an event. */
  public RunRecord(
      long run,
      RunSettings settings,
      int groupList,
      State state,
      int revision,
      List<LeftOut> leftOut,
      Judges judges,
      Provenance provenance,
      Description description) {
    this(
        run,
        settings,
        groupList,
        state,
        revision,
        leftOut,
        judges,
        provenance,
        description,
        Optional.empty());
  }

  /** A run without names or labels. */
  public RunRecord(
      long run,
      RunSettings settings,
      int groupList,
      State state,
      int revision,
      List<LeftOut> leftOut,
      Judges judges,
      Provenance provenance) {
    this(run, settings, groupList, state, revision, leftOut, judges, provenance, UNDESCRIBED);
  }

  /** A run without an identity. */
  @FormerComponents(before = 14)
  public RunRecord(
      long run,
      RunSettings settings,
      int groupList,
      State state,
      int revision,
      @Packed(LeftOuts.Form.class) List<LeftOut> leftOut,
      Judges judges) {
    this(run, settings, groupList, state, revision, leftOut, judges, Provenance.UNKNOWN);
  }

  /** A run without judges. */
  @FormerComponents(before = 9)
  public RunRecord(
      long run,
      RunSettings settings,
      int groupList,
      State state,
      int revision,
      @Packed(LeftOuts.Form.class) List<LeftOut> leftOut) {
    this(run, settings, groupList, state, revision, leftOut, Judges.NONE);
  }

  /** The same run, with new values for all that can change but its provenance. */
  public RunRecord with(RunSettings changed, State newState, int newRevision, List<LeftOut> spans) {
    return new RunRecord(
        run,
        changed,
        groupList,
        newState,
        newRevision,
        spans,
        judges,
        provenance,
        description,
        endedAt);
  }

  /** Once all its groups have closed it. */
  public RunRecord closed(Optional<Long> lastEvent) {
    return ended(settings.withEndings(List.of()), State.CLOSED, lastEvent);
  }

  private RunRecord ended(RunSettings changed, State newState, Optional<Long> lastEvent) {
    return new RunRecord(
        run,
        changed,
        groupList,
        newState,
        revision,
        leftOut,
        judges,
        provenance,
        description,
        lastEvent);
  }

  /** That of a block, or without one the run's own, whether it is under way or over. */
  public Optional<Ending> endingOf(Optional<Long> block) {
    return settings
        .endingOf(block)
        .or(
            () ->
                endedAt
                    .filter(any -> block.isEmpty())
                    .map(last -> Ending.ofRun(last, Duration.ZERO)));
  }

  /** The closes that are under way. */
  public List<Ending> openEndings() {
    return state == State.OPEN ? settings.openEndings() : List.of();
  }

  /** As groups, and releases before {@link Ending#KEPT_FROM_LEVEL}, have it. */
  public RunRecord withoutClosedEndings() {
    return settings.endings().isEmpty() && endedAt.isEmpty()
        ? this
        : ended(settings.withEndings(openEndings()), state, Optional.empty());
  }

  /** The event at which the run ends or has ended, if it was given one. */
  public Optional<Long> lastEvent() {
    return endingOf(Optional.empty()).filter(Ending::hasLastEvent).map(Ending::lastEvent);
  }

  public RunRecord replaying(Provenance.Source source) {
    return new RunRecord(
        run,
        settings,
        groupList,
        state,
        revision,
        leftOut,
        judges,
        provenance.replaying(source),
        description,
        endedAt);
  }

  public enum State {
    OPEN,
    /** Some group may still take puts. */
    CLOSING,
    CLOSED
  }

  /** A subdetector that events {@code first} to {@code last} (unsigned) don't wait for. */
  public record LeftOut(int subdetector, long first, long last) {
    public boolean covers(long event) {
      return Long.compareUnsigned(first, event) <= 0 && Long.compareUnsigned(event, last) <= 0;
    }
  }
}
