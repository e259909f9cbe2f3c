package org.evbuf.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Usually;

/**
 * What a run is opened with.
 *
 * @param subdetectors an event is complete with a fragment from each of 0 to this minus 1
 * @param rangeWidth how many consecutive event numbers go to one group, or {@link
 *     #AUTOMATIC_WIDTH}. An open run's record has the width that was chosen
 * @param incompleteAfterMs how long an event may fill before it is marked incomplete; 0 for ever
 * @param fullAfterMs the same, in a nearly full group that has none of the run ready
 * @param retryWindowMs how long after an event's deletion a retry is still compared
 * @param retryWindowGivesWay whether the window shrinks when its room is needed, as the default
 *     does so that it caps no rate. Otherwise a node sooner refuses new events
 * @param quarantineAfter how many released or expired claims quarantine an event, if three workers
 *     held them and one of those finishes other events
 * @param eventSpacing how far apart the event numbers are on average, or {@link #UNKNOWN_SPACING}.
 *     The automatic width follows from it
 * @param maxStoppedPercent the busy signal is up while more of the open run's groups are stopped
 * @param maxFillPercent the run's share of each node. There it begins no more events, and shortly
 *     before it a busy signal of its own rises. At 100 it has no share
 * @param headStartMs claims take its events as if they had waited this much longer
 * @param partialStreams a keep frees the fragments that none of its streams needs. Any other stream
 *     needs all
 * @param endings the closes that are under way, in the order in which they will take effect. Before
 *     them come the newest of closed blocks. A closed run keeps its own
 * @param types if there are any, each event is of one, and has only that type's subdetectors
 */
public record RunSettings(
    int subdetectors,
    long rangeWidth,
    int incompleteAfterMs,
    int fullAfterMs,
    int retryWindowMs,
    boolean retryWindowGivesWay,
    int quarantineAfter,
    long eventSpacing,
    int maxStoppedPercent,
    StandIns standIns,
    @Usually("ONE_STAGE") Stages stages,
    @Usually("WHOLE_BUFFER") int maxFillPercent,
    @Usually("NO_HEAD_START") int headStartMs,
    @Usually("NO_PARTIAL_STREAMS") @AtMost(PartialStream.MAX_TEXT_LENGTH)
        List<PartialStream> partialStreams,
    @Usually("NO_BLOCKS") Blocks blocks,
    @Usually("NO_KEPT_SPANS") @AtMost(KeptSpan.MOST) List<KeptSpan> keptSpans,
    @Usually("NO_TYPES") TriggerTypes types,
    @Usually("NO_ENDINGS") @AtMost(2 * Ending.MOST_BLOCKS + 1) List<Ending> endings) {

  /** When a run gets {@link Judges}. With one replica, or under three groups, it never does. */
  public enum StandIns {
    NEVER,
    IF_ENOUGH_NODES,
    /** Even where a slot's groups share too many nodes to help each other. For warm-ups. */
    ALWAYS
  }

  /** What lack of memory leaves of the default retry window. */
  public static final int SHRUNKEN_RETRY_WINDOW_MS = 15_000;

  static final Codec<RunSettings> CODEC = Codec.of(RunSettings.class);

  private static final Stages ONE_STAGE = Stages.DEFAULT;
  private static final int WHOLE_BUFFER = 100;
  private static final int NO_HEAD_START = 0;
  private static final List<PartialStream> NO_PARTIAL_STREAMS = List.of();
  private static final Blocks NO_BLOCKS = Blocks.NONE;
  private static final List<KeptSpan> NO_KEPT_SPANS = List.of();
  private static final TriggerTypes NO_TYPES = TriggerTypes.NONE;
  private static final List<Ending> NO_ENDINGS = List.of();

  private static final int DEFAULT_RETRY_WINDOW_MS = 300_000;

  /** The range width that leaves the choice to the controller, when the run opens. */
  public static final int AUTOMATIC_WIDTH = 0;

  /** A run with this and an automatic width takes the spacing of the last long run like it. */
  public static final int UNKNOWN_SPACING = 0;

  public RunSettings {
    check("subdetectors", subdetectors, 1, Limits.MAX_SUBDETECTORS);
    check("range width", rangeWidth, AUTOMATIC_WIDTH, Limits.MAX_RANGE_WIDTH);
    check("incomplete-after time in ms", incompleteAfterMs, 0, Integer.MAX_VALUE);
    check("full-after time in ms", fullAfterMs, 0, Integer.MAX_VALUE);
    check("retry window in ms", retryWindowMs, 1, Integer.MAX_VALUE);
    check("quarantine-after count", quarantineAfter, 3, 1_000_000);
    check("event spacing", eventSpacing, UNKNOWN_SPACING, Limits.MAX_EVENT_SPACING);
    check("max-stopped percentage", maxStoppedPercent, 0, 100);
    check("max-fill percentage", maxFillPercent, 1, WHOLE_BUFFER);
    check("head start in ms", headStartMs, 0, Integer.MAX_VALUE);
    keptSpans = KeptSpan.joined(keptSpans);
    partialStreams = List.copyOf(partialStreams);
    endings = List.copyOf(endings);
    if (!blocks.exist() && endings.stream().anyMatch(ending -> ending.block().isPresent())) {
      throw new IllegalArgumentException("a run without a block size can end no block");
    }
    if (!partialStreams.isEmpty()) {
      PartialStream.check(partialStreams, subdetectors);
    }
    if (types.exist() && types.leastSubdetectors() > subdetectors) {
      throw new IllegalArgumentException(
          "a type has subdetector %d, but the run has only 0 to %d"
              .formatted(types.leastSubdetectors() - 1, subdetectors - 1));
    }
  }

  /** With a retry window that holds in full, and the defaults for the rest. */
  public RunSettings(
      int subdetectors,
      long rangeWidth,
      int incompleteAfterMs,
      int fullAfterMs,
      int retryWindowMs,
      int quarantineAfter,
      long eventSpacing,
      int maxStoppedPercent,
      StandIns standIns) {
    this(
        subdetectors,
        rangeWidth,
        incompleteAfterMs,
        fullAfterMs,
        retryWindowMs,
        false,
        quarantineAfter,
        eventSpacing,
        maxStoppedPercent,
        standIns,
        ONE_STAGE,
        WHOLE_BUFFER,
        NO_HEAD_START,
        NO_PARTIAL_STREAMS,
        NO_BLOCKS,
        NO_KEPT_SPANS,
        NO_TYPES,
        NO_ENDINGS);
  }

  /** With a retry window that holds in full, and the defaults for the rest. */
  public RunSettings(
      int subdetectors,
      long rangeWidth,
      int incompleteAfterMs,
      int fullAfterMs,
      int retryWindowMs,
      int quarantineAfter,
      long eventSpacing,
      int maxStoppedPercent) {
    this(
        subdetectors,
        rangeWidth,
        incompleteAfterMs,
        fullAfterMs,
        retryWindowMs,
        quarantineAfter,
        eventSpacing,
        maxStoppedPercent,
        StandIns.IF_ENOUGH_NODES);
  }

  /** With a retry window that holds in full, and the defaults for the rest. */
  public RunSettings(
      int subdetectors,
      int rangeWidth,
      int incompleteAfterMs,
      int fullAfterMs,
      int retryWindowMs,
      int quarantineAfter) {
    this(
        subdetectors,
        rangeWidth,
        incompleteAfterMs,
        fullAfterMs,
        retryWindowMs,
        quarantineAfter,
        UNKNOWN_SPACING,
        10);
  }

  @FormerComponents(before = 14)
  static RunSettings from(FormerRunSettings.Before14 stored) {
    return stored.settings();
  }

  @FormerComponents(before = 12)
  static RunSettings from(FormerRunSettings.Before12 stored) {
    return stored.settings();
  }

  @FormerComponents(before = 10)
  static RunSettings from(FormerRunSettings.Before10 stored) {
    return stored.settings();
  }

  @FormerComponents(before = 9)
  static RunSettings from(FormerRunSettings.Before9 stored) {
    return stored.settings();
  }

  @FormerComponents(before = 4)
  static RunSettings from(FormerRunSettings.Before4 stored) {
    return stored.settings();
  }

  /** The defaults. */
  public static RunSettings of(int subdetectors) {
    return new RunSettings(subdetectors, AUTOMATIC_WIDTH, 0, 0, DEFAULT_RETRY_WINDOW_MS, 10)
        .withRetryWindowGivingWay(true);
  }

  /** The defaults, with as many subdetectors as the types need. */
  public static RunSettings of(TriggerTypes types) {
    return of(types.leastSubdetectors()).withTypes(types);
  }

  public RunSettings withTypes(TriggerTypes wanted) {
    return with(draft -> draft.types = wanted);
  }

  /** The retry window that always holds. */
  public int shortestRetryWindowMs() {
    return retryWindowGivesWay ? Math.min(retryWindowMs, SHRUNKEN_RETRY_WINDOW_MS) : retryWindowMs;
  }

  /** With a window that holds in full. */
  public RunSettings withRetryWindowMs(int ms) {
    return withRetryWindowGivingWay(false).with(draft -> draft.retryWindowMs = ms);
  }

  public RunSettings withRetryWindowGivingWay(boolean givesWay) {
    return with(draft -> draft.retryWindowGivesWay = givesWay);
  }

  public RunSettings withRangeWidth(long width) {
    return with(draft -> draft.rangeWidth = width);
  }

  public RunSettings withIncompleteAfterMs(int ms) {
    return with(draft -> draft.incompleteAfterMs = ms);
  }

  public RunSettings withFullAfterMs(int ms) {
    return with(draft -> draft.fullAfterMs = ms);
  }

  public RunSettings withQuarantineAfter(int claims) {
    return with(draft -> draft.quarantineAfter = claims);
  }

  public RunSettings withEventSpacing(long spacing) {
    return with(draft -> draft.eventSpacing = spacing);
  }

  public RunSettings withMaxStoppedPercent(int percent) {
    return with(draft -> draft.maxStoppedPercent = percent);
  }

  public RunSettings withMaxFillPercent(int percent) {
    return with(draft -> draft.maxFillPercent = percent);
  }

  public boolean hasShare() {
    return maxFillPercent < WHOLE_BUFFER;
  }

  public RunSettings withHeadStartMs(int ms) {
    return with(draft -> draft.headStartMs = ms);
  }

  public RunSettings withPartialStreams(List<PartialStream> streams) {
    return with(draft -> draft.partialStreams = streams);
  }

  public RunSettings withStandIns(boolean wanted) {
    return withStandIns(wanted ? StandIns.IF_ENOUGH_NODES : StandIns.NEVER);
  }

  public RunSettings withStandIns(StandIns wanted) {
    return with(draft -> draft.standIns = wanted);
  }

  /** With blocks of so many event numbers, none of them closed. 0, the default, is for none. */
  public RunSettings withBlockSize(long size) {
    return withBlocks(new Blocks(size, 0));
  }

  /** The endings of its closed blocks are over. */
  public RunSettings withBlocks(Blocks wanted) {
    return withEndings(endingsOpenIn(wanted)).with(draft -> draft.blocks = wanted);
  }

  /** The endings that are under way, if the run is open. */
  public List<Ending> openEndings() {
    return endingsOpenIn(blocks);
  }

  private List<Ending> endingsOpenIn(Blocks those) {
    return endings.stream().filter(each -> each.block().filter(those::isClosed).isEmpty()).toList();
  }

  public RunSettings withEndings(List<Ending> wanted) {
    return with(draft -> draft.endings = wanted.stream().sorted(Ending.ORDER).toList());
  }

  /** That of a block, or without one the run's own. */
  public Optional<Ending> endingOf(Optional<Long> block) {
    return endings.stream().filter(each -> each.block().equals(block)).findAny();
  }

  /** With this in the place of any other ending of its run or block. */
  public RunSettings ending(Ending ending) {
    Stream<Ending> others = endings.stream().filter(each -> !each.block().equals(ending.block()));
    return withEndings(Stream.concat(others, Stream.of(ending)).toList());
  }

  /** Why an open run takes no more of the event, or else {@code NO}. */
  public Incomplete closureOf(long event) {
    if (blocks.shutOut(event)) {
      return Incomplete.BLOCK_CLOSED;
    }
    for (int i = endings.size() - 1; i >= 0; i--) {
      if (endings.get(i).shutsOut(event, blocks)) {
        return endings.get(i).block().isEmpty() ? Incomplete.RUN_CLOSED : Incomplete.BLOCK_CLOSED;
      }
    }
    return Incomplete.NO;
  }

  /** With these filter stages, in this order, and none of them held. */
  public RunSettings withStages(List<String> names) {
    return with(draft -> draft.stages = new Stages(names, 0, stages.claimAfterMs()));
  }

  /** With a stage held or resumed. See {@link RunChange.Hold}. */
  public RunSettings withHold(String stage, boolean held) {
    return with(draft -> draft.stages = stages.withHold(stage, held));
  }

  /** An event that has been built waits so long for its first claim: the time to keep a span. */
  public RunSettings withClaimAfterMs(int ms) {
    return with(draft -> draft.stages = new Stages(stages.names(), stages.held(), ms));
  }

  public RunSettings withKeptSpans(List<KeptSpan> spans) {
    return with(draft -> draft.keptSpans = spans);
  }

  /** With one more kept span. */
  public RunSettings keeping(KeptSpan span) {
    return withKeptSpans(Stream.concat(keptSpans.stream(), Stream.of(span)).toList());
  }

  /** These settings, with the given width unless they name one. */
  public RunSettings withDefaultWidth(long width) {
    return rangeWidth == AUTOMATIC_WIDTH ? withRangeWidth(width) : this;
  }

  /** These settings, with the given spacing unless they name one. */
  public RunSettings withDefaultSpacing(long spacing) {
    return eventSpacing == UNKNOWN_SPACING ? withEventSpacing(spacing) : this;
  }

  /** What they take in a log or a checkpoint. */
  public int storedBytes() {
    return CODEC.size(this);
  }

  private RunSettings with(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.settings();
  }

  /** A copy that can be changed, so that only it lists the components. */
  private final class Draft {
    long rangeWidth = rangeWidth();
    int incompleteAfterMs = incompleteAfterMs();
    int fullAfterMs = fullAfterMs();
    int retryWindowMs = retryWindowMs();
    boolean retryWindowGivesWay = retryWindowGivesWay();
    int quarantineAfter = quarantineAfter();
    long eventSpacing = eventSpacing();
    int maxStoppedPercent = maxStoppedPercent();
    StandIns standIns = standIns();
    Stages stages = stages();
    Blocks blocks = blocks();
    int maxFillPercent = maxFillPercent();
    int headStartMs = headStartMs();
    List<KeptSpan> keptSpans = keptSpans();
    List<PartialStream> partialStreams = partialStreams();
    TriggerTypes types = types();
    List<Ending> endings = endings();

    RunSettings settings() {
      return new RunSettings(
          subdetectors,
          rangeWidth,
          incompleteAfterMs,
          fullAfterMs,
          retryWindowMs,
          retryWindowGivesWay,
          quarantineAfter,
          eventSpacing,
          maxStoppedPercent,
          standIns,
          stages,
          maxFillPercent,
          headStartMs,
          partialStreams,
          blocks,
          keptSpans,
          types,
          endings);
    }
  }

  private static void check(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " must be " + min + " to " + max + ", not " + value);
    }
  }
}
