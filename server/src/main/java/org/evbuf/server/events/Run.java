package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts.Passage;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Usually;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/** One group's share of a run: the index of its events, and its ledger. */
final class Run extends Item {
  /** Estimates for a run without its events. */
  static final int HEAP_BYTES = 2280;

  static final int SNAPSHOT_BYTES = 112 + RunConfig.PLAIN_SETTINGS_BYTES;

  /** Its {@link Duties}, and the {@link Share} of its guests. */
  static final int JUDGED_BYTES = Duties.BYTES + 3 * Long.BYTES;

  /** A stage whose workers have done nothing for so long may have none. */
  static final int LATELY_MS = 10_000;

  private static final int NARROW_SUBDETECTORS = 256;

  enum Trace {
    /** The event has never begun. */
    NONE,
    FINISHED,
    /** It has finished or never came, and the group can no longer tell which. */
    UNCERTAIN
  }

  /** Each {@link Share#holes}. */
  private record Holes(List<Command.Ordinals> own, List<Command.Ordinals> guests) {}

  private record Saved(
      RunConfig config,
      boolean retired,
      long begun,
      long deleted,
      long archived,
      long incomplete,
      long lowest,
      long highest,
      boolean discarding,
      long discarded,
      long replayed,
      Optional<Share.Saved> guests,
      Optional<Holes> holes,
      @Usually("NO_TYPES") List<Long> begunByType) {
    static final List<Long> NO_TYPES = List.of();

    @FormerComponents(before = 14)
    Saved(
        RunConfig config,
        boolean retired,
        long begun,
        long deleted,
        long archived,
        long incomplete,
        long lowest,
        long highest,
        boolean discarding,
        long discarded,
        long replayed,
        Optional<Share.Saved> guests,
        Optional<Holes> holes) {
      this(
          config,
          retired,
          begun,
          deleted,
          archived,
          incomplete,
          lowest,
          highest,
          discarding,
          discarded,
          replayed,
          guests,
          holes,
          NO_TYPES);
    }

    @FormerComponents(before = 10)
    Saved(
        RunConfig config,
        boolean retired,
        long begun,
        long deleted,
        long archived,
        long incomplete,
        long lowest,
        long highest,
        boolean discarding,
        long discarded,
        long replayed,
        Optional<Share.Saved> guests) {
      this(
          config,
          retired,
          begun,
          deleted,
          archived,
          incomplete,
          lowest,
          highest,
          discarding,
          discarded,
          replayed,
          guests,
          Optional.empty());
    }

    @FormerComponents(before = 9)
    Saved(
        RunConfig config,
        boolean retired,
        long begun,
        long deleted,
        long archived,
        long incomplete,
        long lowest,
        long highest,
        boolean discarding,
        long discarded,
        long replayed) {
      this(
          config,
          retired,
          begun,
          deleted,
          archived,
          incomplete,
          lowest,
          highest,
          discarding,
          discarded,
          replayed,
          Optional.empty());
    }

    @FormerComponents(before = 8)
    Saved(
        RunConfig config,
        boolean retired,
        long begun,
        long deleted,
        long archived,
        long incomplete,
        long lowest,
        long highest,
        boolean discarding,
        long discarded) {
      this(
          config,
          retired,
          begun,
          deleted,
          archived,
          incomplete,
          lowest,
          highest,
          discarding,
          discarded,
          0);
    }

    @FormerComponents(before = 4)
    @SuppressWarnings("UnusedMethod") // The codec calls it.
    Saved(
        RunConfig config,
        boolean retired,
        long begun,
        long deleted,
        long archived,
        long incomplete,
        long lowest,
        long highest) {
      this(config, retired, begun, deleted, archived, incomplete, lowest, highest, false, 0);
    }
  }

  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  final long number;

  /** Held events, and those still in their retry window. */
  final EventTable events = new EventTable();

  final Share own;
  final Share guests;
  final EventList filling = new EventList();

  final EventList gone = new EventList();
  final SpacingGauge spacing = new SpacingGauge();
  final KeptSpans keptSpans = new KeptSpans(this);

  /** The events that can be claimed unless their stage is held. */
  final StageLists waiting = new StageLists();

  /** Likewise those that are {@link ResultRoom set aside}, which only their owner knows. */
  final StageLists aside = new StageLists();

  RunTypes types = RunTypes.NONE;

  private Stages stages = Stages.DEFAULT;

  /** The payloads of the events that an archiver has yet to delete, held here or not. */
  long keptBytes;

  /** The same of all its events. */
  long payloadBytes;

  /** The same of its half-built events. */
  long fillingBytes;

  private final StageCounts counts = new StageCounts();

  private @Nullable RunConfig config;
  private @Nullable Integer configBytes;
  private @Nullable PartialKeeps partialKeeps;
  private @Nullable LeftOutSets leftOut;

  /** The map's, if the config has none of its own. Only an owner keeps them current. */
  private @Nullable LeftOutSets leftOutInMap;

  final LeftOutWait leftOutWait = new LeftOutWait();

  /** Closed, drained and past every retry window: only this record is left. */
  boolean retired;

  final RunResults results = new RunResults();

  /** By stage, until when in log time it {@link #isServed}. It is not saved. */
  private final long[] servedUntilMs = new long[Stages.ARCHIVE + 1];

  /** By stage and {@link Passage}, since an owner last took them. It is not saved. */
  final int[] passages = new int[(Stages.ARCHIVE + 1) * Passage.KINDS];

  /** What the {@link Event#passTokens} of its deleted events take. */
  long gonePassBytes;

  long deleted;
  long archived;
  long incomplete;
  long discarded;
  long replayed;

  /** Whether filters get no more of its events. See {@link Discards}. */
  boolean discarding;

  /** No lower event is left to discard. It is not saved: starting again from 0 is only slower. */
  long nextToDiscard;

  /** By subdetector, how many of the events that have timed out since that time were without it. */
  int[] timedOutWithout = {};

  long timedOutMs;

  /** When an event last got all its fragments, in log time. Like the next, it is not saved. */
  long completedMs;

  /** When a filter last claimed an event, in log time, or -1. It is not saved. */
  long claimedMs = -1;

  /** Likewise by stage, the archivers' included. */
  final long[] stageClaimedMs = LongStream.generate(() -> -1).limit(Stages.ARCHIVE + 1).toArray();

  /** How long the last event that a filter finished had been held. It is not saved. */
  long lastHeldMs;

  /** The events that were quarantined last, which may have gone since. */
  List<Event> lastQuarantined = List.of();

  /** Null unless it is active. Only that sets these two. */
  @Nullable ActiveRuns among;

  ActiveRuns.@Nullable Counted counted;

  Run(long number, IncrementalSnapshot snapshot) {
    this.number = number;
    own = new Share(this, number, snapshot);
    guests = new Share(this, ~number, snapshot);
  }

  /** A {@link RunFigure}, its {@link Footprint} or its {@link #nextTimerMs} changes. */
  void onChange() {
    if (among != null) {
      among.uncount(this);
    }
  }

  boolean isIdle() {
    return events.isEmpty() && !RetryWindow.mayMerge(this);
  }

  /** In log time: its owner's {@link Timers} have nothing to do for it before then. */
  long nextTimerMs() {
    RunSettings settings = config().settings();
    boolean mayBeSwept = events.heldCount() > 0 && (discarding || !settings.keptSpans().isEmpty());
    boolean mayBeMarked =
        filling.size > 0 && (config().leftOutInMap() || settings.fullAfterMs() > 0);
    if (mayBeSwept || mayBeMarked || RetryWindow.mayMerge(this)) {
      return Long.MIN_VALUE;
    }
    return Math.min(
        filling.first == null || settings.incompleteAfterMs() == 0
            ? Long.MAX_VALUE
            : filling.first.sinceMs + settings.incompleteAfterMs(),
        gone.first == null ? Long.MAX_VALUE : gone.first.sinceMs + settings.retryWindowMs());
  }

  List<Share> shares() {
    return List.of(own, guests);
  }

  Share shareOf(long event) {
    return config().isGuest(event) ? guests : own;
  }

  Share shareWithId(long id) {
    return id == guests.id ? guests : own;
  }

  long begun() {
    return own.begun + guests.begun;
  }

  long finishedBytes() {
    return own.finished.bytes() + guests.finished.bytes();
  }

  RunConfig config() {
    return Objects.requireNonNull(config);
  }

  /** The config's {@link RunConfig#variableBytes}, which every survey asks for. */
  int configBytes() {
    if (configBytes == null) {
      configBytes = config().variableBytes();
    }
    return configBytes;
  }

  void setConfig(RunConfig newConfig) {
    onChange();
    config = newConfig;
    configBytes = null;
    stages = newConfig.settings().stages();
    if (!types.declared.equals(newConfig.settings().types())) {
      types = new RunTypes(newConfig.settings().types());
    }
    if (keptSpans.set(newConfig.settings().keptSpans())) {
      waiting.all().forEach(EventList::onStreamsChanged);
    }
    partialKeeps = null;
    leftOut = null;
    leftOutInMap = null;
  }

  /** The config's leave-outs, which are all that applying an entry may go by. */
  LeftOutSets loggedLeftOut() {
    if (leftOut == null) {
      leftOut = new LeftOutSets(config().leftOut());
    }
    return leftOut;
  }

  /** For the owner: the leave-outs that are in force, wherever they are kept. */
  LeftOutSets leftOut() {
    return leftOutInMap != null ? leftOutInMap : loggedLeftOut();
  }

  void followMap(ClusterMap map, long nowMs) {
    if (config().leftOutInMap()) {
      List<RunRecord.LeftOut> spans = map.run(number).map(RunRecord::leftOut).orElse(List.of());
      if (leftOutInMap == null || !leftOutInMap.isOf(spans)) {
        leftOutInMap = new LeftOutSets(spans);
        leftOutWait.findAll(this, nowMs);
      }
    } else if (leftOutWait.size() > 0) {
      leftOutWait.findAll(this, nowMs);
    }
  }

  /** How many of its events are no more work than this many of a narrow run. */
  int fewerIfWide(int events) {
    return Math.min(events, Math.max(2, events * NARROW_SUBDETECTORS / subdetectors()));
  }

  /** How many fragments a whole event of this type has. */
  int fragmentsOf(int type) {
    return type == TriggerTypes.UNTYPED ? subdetectors() : types.placesOf(type).count;
  }

  /**
   * The subdetectors that an event has yet to get and waits for. It is of this type if it has yet
   * to begin.
   */
  BitSet awaitedBy(long number, int type) {
    Event event = events.get(number);
    BitSet awaited = new BitSet(subdetectors());
    for (int subdetector = 0; subdetector < subdetectors(); subdetector++) {
      awaited.set(
          subdetector,
          event == null ? types.declared.admit(type, subdetector) : event.isAbsent(subdetector));
    }
    awaited.andNot(leftOut().of(number));
    return awaited;
  }

  /** Call when a filter deletes or keeps one of its events. */
  void onFiltered(Event event, long nowMs) {
    lastHeldMs = event.claimedMs == 0 ? lastHeldMs : nowMs - event.claimedMs;
  }

  Blocks blocks() {
    return config().settings().blocks();
  }

  PartialKeeps partialKeeps() {
    if (partialKeeps == null) {
      partialKeeps = new PartialKeeps(config().settings());
    }
    return partialKeeps;
  }

  int subdetectors() {
    return config().settings().subdetectors();
  }

  /** What is left of an event of its slots that {@link #events} lacks. */
  Trace traceOf(long event) {
    return shareOf(event).traceOf(event);
  }

  /** Whether the event's retry window has ended, if it ever began. */
  boolean forgot(long event) {
    return traceOf(event) != Trace.NONE;
  }

  Stages stages() {
    return stages;
  }

  /** The lists of all its stages. */
  Stream<EventList> waitingLists() {
    return Stream.concat(waiting.all(), aside.all());
  }

  /** Whether filters have events to take, or will when a hold or the claim-after time ends. */
  boolean awaitsFilters() {
    for (int stage = 0; stage < stages.filters(); stage++) {
      if (awaitsFiltersIn(stage)) {
        return true;
      }
    }
    return false;
  }

  boolean awaitsFiltersIn(int stage) {
    return waiting.size(stage) > 0 || aside.size(stage) > 0 || withheldIn(stage) > 0;
  }

  int claimedIn(int stage) {
    return counts.claimedIn(stage);
  }

  /** Its events in the stage, claimed or not. */
  int eventsIn(int stage) {
    return counts.allIn(stage);
  }

  /** A worker of the stage has finished an event. */
  void onServed(int stage, long nowMs) {
    servedUntilMs[stage] = nowMs + LATELY_MS;
    countPassage(stage, Passage.LEFT);
  }

  void countPassage(int stage, Passage kind) {
    passages[stage * Passage.KINDS + kind.ordinal()]++;
  }

  boolean isServed(int stage, long nowMs) {
    return nowMs < servedUntilMs[stage];
  }

  /** How many of its events are built, and under no hold. */
  int unheldEvents() {
    int unheld = 0;
    for (int stage = 0; stage <= Stages.ARCHIVE; stage++) {
      unheld += stages.holds(stage) ? 0 : counts.allIn(stage);
    }
    return unheld;
  }

  /** How many events wait for a filter that may not take them yet. */
  int withheld() {
    int events = 0;
    for (int stage = 0; stage < stages.filters(); stage++) {
      events += withheldIn(stage);
    }
    return events;
  }

  private int withheldIn(int stage) {
    if (stages.holds(stage)) {
      return counts.waitingIn(stage);
    }
    return stage == 0 && stages.claimAfterMs() > 0 ? counts.waitingIn(0) - waiting.size(0) : 0;
  }

  /** When the oldest event that filters may take joined its stage, or {@code Long.MAX_VALUE}. */
  long oldestOfferedMs() {
    Event oldest = oldestOffered(Queue.READY);
    return oldest == null ? Long.MAX_VALUE : oldest.sinceMs;
  }

  @Nullable Event oldestOffered(Queue queue) {
    if (queue == Queue.KEPT) {
      return offers(Stages.ARCHIVE) ? waiting.first(Stages.ARCHIVE) : null;
    }
    Event oldest = null;
    for (int stage = 0; stage < stages.filters(); stage++) {
      Event first = waiting.first(stage);
      if (first != null && offers(stage) && (oldest == null || first.sinceMs < oldest.sinceMs)) {
        oldest = first;
      }
    }
    return oldest;
  }

  boolean offers(int stage) {
    return !stages.holds(stage) && (stage == Stages.ARCHIVE || !discarding);
  }

  /** The stage whose events such a claim may take now, or {@link Stages#NONE}. */
  int stageFor(Queue queue, String name) {
    int stage = queue == Queue.KEPT ? Stages.ARCHIVE : name.isEmpty() ? 0 : stages.numberOf(name);
    return stage != Stages.NONE && offers(stage) ? stage : Stages.NONE;
  }

  void count(Event event, int change) {
    onChange();
    counts.add(event, change);
    types.count(event, change);
    if (event.isSetAside() && event.state == EventState.CLAIMED) {
      results.countClaimedAside(event.stage, change);
    }
    if (event.state == EventState.GONE) {
      gonePassBytes += (long) change * Event.bytesOfPasses(event.passTokens.length);
    } else if (event.stage > 0) {
      results.count(event, change);
    }
    fillingBytes += event.state == EventState.FILLING ? change * event.payloadBytes() : 0;
    keptBytes += event.isKept() ? change * event.payloadBytes() : 0;
    if (event.quarantined && event.state != EventState.GONE && !lastQuarantined.contains(event)) {
      lastQuarantined =
          Stream.concat(Stream.of(event), lastQuarantined.stream())
              .limit(NodeReport.Run.MOST_NAMED)
              .toList();
    }
  }

  /** What {@link #count} counts depends on both. */
  void setFailures(Event event, Failures failures, boolean released) {
    counts.add(event, -1);
    event.failures = failures;
    event.released = released;
    counts.add(event, 1);
  }

  int failingIn(int stage) {
    return counts.failingIn(stage);
  }

  Ledger ledger() {
    Ledger ledger = counts.ledger(begun(), deleted, archived, incomplete, discarded, replayed);
    ledger = types.declared.exist() ? ledger.withTypes(types.ledgers()) : ledger;
    return stages.names().isEmpty() ? ledger : ledger.withStages(counts.of(stages.names()));
  }

  /** How many of its events have gone, in any way. */
  long ended() {
    return deleted + archived + discarded;
  }

  /** The last event of the span's first part that holds no more than this many. */
  long endOfStep(long firstEvent, long lastEvent, int maxEvents) {
    int seen = 0;
    for (Event event : events.held(firstEvent, lastEvent)) {
      if (++seen > maxEvents) {
        return event.number - 1;
      }
    }
    return lastEvent;
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.RUN.ordinal()).writeLong(number).writeBytes(record());
  }

  byte[] record() {
    return CODEC.encode(
        new Saved(
            config(),
            retired,
            own.begun,
            deleted,
            archived,
            incomplete,
            own.lowest,
            own.highest,
            discarding,
            discarded,
            replayed,
            guests.begun == 0 ? Optional.empty() : Optional.of(guests.saved()),
            own.holes.isEmpty() && guests.holes.isEmpty()
                ? Optional.empty()
                : Optional.of(new Holes(own.holes, guests.holes)),
            types.begun()));
  }

  /** Reads its {@link #record}. */
  void read(ByteBuf in) {
    Saved saved = CODEC.read(in);
    setConfig(saved.config);
    types.restore(saved.begunByType);
    retired = saved.retired;
    own.restore(new Share.Saved(saved.begun, saved.lowest, saved.highest));
    saved.guests.ifPresent(guests::restore);
    own.holes = saved.holes.map(Holes::own).orElse(List.of());
    guests.holes = saved.holes.map(Holes::guests).orElse(List.of());
    deleted = saved.deleted;
    archived = saved.archived;
    incomplete = saved.incomplete;
    discarding = saved.discarding;
    discarded = saved.discarded;
    replayed = saved.replayed;
  }
}
