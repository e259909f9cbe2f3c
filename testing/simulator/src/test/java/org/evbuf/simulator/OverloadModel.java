package org.evbuf.simulator;

import static org.evbuf.simulator.Models.RUN;
import static org.evbuf.simulator.Models.SHRINK;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.FlowRules;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Three real nodes in the simulator, under heavy and light readouts that bring more than they can
 * save, and then a little. Fragments and byte limits are a sixteenth of their real size. To print a
 * table: {@code OverloadModel SEED [CASE...]}.
 */
final class OverloadModel {

  /** Events a second. At 2,800 the puts' wait keeps growing. */
  static final int CAPACITY = 2_600;

  private static final int READOUTS = 8;
  private static final int WORKERS = 8;
  private static final int SLOTS = 256;
  private static final int STEP_MS = 2;
  private static final int CALM_MS = 6_000;

  /** A put that takes longer is not normal service. */
  private static final int NORMAL_MS = 1_000;

  /**
   * What the events look like.
   *
   * @param runs they take turns, each with readouts of its own
   * @param number of the event with this place in the order
   * @param capacity roughly, in events a second, at a {@link Case#byteUs} of 0.05
   */
  record Shape(
      int runs, RunSettings settings, int eventBytes, LongUnaryOperator number, int capacity) {
    private static final RunSettings USUAL = RunSettings.of(READOUTS).withRangeWidth(64);
    private static final int BYTES = 80_000 / SHRINK;

    static final Shape DENSE = new Shape(1, USUAL, BYTES, index -> index, CAPACITY);
    static final Shape FAR_APART =
        new Shape(1, USUAL.withRangeWidth(64 * 400), BYTES, index -> 400 * index, CAPACITY);
    static final Shape HASHED = new Shape(1, USUAL, BYTES, HashCommon::murmurHash3, CAPACITY);
    static final Shape THREE_RUNS = new Shape(3, USUAL, BYTES, index -> index / 3, CAPACITY);

    /** The largest fragment is half a segment. */
    static final Shape LARGE =
        new Shape(1, USUAL.withRangeWidth(1), 12_000_000 / SHRINK, index -> index, 18);
  }

  /**
   * @param byteUs what a node's processor spends on each byte that it sends or receives
   * @param slowestSyncMs syncs take up to this long
   * @param obedient whether the trigger pauses while the busy signal is up
   */
  record Case(
      int eventsPerS,
      int forMs,
      double byteUs,
      int slowestSyncMs,
      boolean obedient,
      int diskMb,
      Shape shape,
      int slots) {
    /** On nodes that hold about seven seconds of their capacity. */
    Case(int eventsPerS, int forMs, double byteUs, int slowestSyncMs, boolean obedient) {
      this(eventsPerS, forMs, byteUs, slowestSyncMs, obedient, 100, Shape.DENSE, SLOTS);
    }

    /** At a multiple of the capacity, for 15 s, on nodes that are so many times slower. */
    static Case of(Shape shape, double factor, int slower, int diskMb) {
      int eventsPerS = (int) (factor * shape.capacity / slower);
      return new Case(eventsPerS, 15_000, 0.05 * slower, 2, false, diskMb, shape, SLOTS);
    }

    /** On nodes that the overload doesn't fill. */
    Case withRoom() {
      return new Case(eventsPerS, forMs, byteUs, slowestSyncMs, obedient, 4 * diskMb, shape, slots);
    }

    /** A claim's limit in bytes isn't shrunken, so one a second would otherwise feed the farm. */
    Case withSmallClaims() {
      return new Case(
          eventsPerS, forMs, byteUs, slowestSyncMs, obedient, diskMb, shape, SLOTS / SHRINK);
    }

    double calmEventsPerS() {
      return 1_500.0 * shape.capacity / CAPACITY * Math.min(1, 0.05 / byteUs);
    }
  }

  static final Map<String, Case> CASES =
      new TreeMap<>(
          Map.of(
              "capacity",
              new Case(CAPACITY, 20_000, 0.05, 2, false),
              "burst",
              new Case(4_800, 1_500, 0.05, 2, false),
              "slight",
              new Case(CAPACITY * 13 / 10, 20_000, 0.05, 2, false),
              "twice",
              new Case(2 * CAPACITY, 20_000, 0.05, 2, false),
              "fourfold",
              new Case(4 * CAPACITY, 20_000, 0.05, 2, false),
              "obedient",
              new Case(4_800, 20_000, 0.05, 2, true),
              "slow-disk",
              new Case(4_800, 20_000, 0.05, 40, false)));

  /**
   * @param wholePerS events saved whole, for each second until the last of the overload's was
   * @param finishedPerS events that workers deleted, for each second of the overload
   * @param inWholePercent of the saved fragments, those in whole events
   * @param inDoubtPercent the puts that ended {@code UNKNOWN}, against all that the overload made
   * @param quickestRefusalMs the least time that an unsaved put took, by its readout's clock. That
   *     runs ahead of the timeline while the readout works off a long turn
   * @param normalAfterMs from the overload's end until the last put that was unsaved or slow
   * @param busyAfterMs when the busy signal first rose, or -1
   * @param longestPassedMs the longest that an event was the oldest whole one, and went unclaimed
   */
  record Result(
      long wholePerS,
      long finishedPerS,
      double inWholePercent,
      long unsavedPuts,
      double inDoubtPercent,
      long longestPutMs,
      long quickestRefusalMs,
      long normalAfterMs,
      long busyAfterMs,
      double sentOverSaved,
      long longestPassedMs) {}

  private static final class Event {
    long madeMs;
    int saved;
    boolean claimed;
    int fragments = READOUTS;

    /** All that was put of it is saved. */
    boolean isWhole() {
      return saved == fragments;
    }
  }

  final Simulation simulation;
  final Timeline timeline;

  /** What the workers' filter takes, in the mean. */
  int filterMs;

  /** How much later than the lightest readout the heaviest puts each event. */
  int lagMs;

  /** From when on the heaviest readout puts nothing more. */
  long deathMs = Long.MAX_VALUE;

  private final Case load;
  private final Map<Key, Event> eventsByKey = new HashMap<>();

  /** In the order in which they became whole, from the first that is unclaimed. */
  private final Deque<Event> whole = new ArrayDeque<>();

  private @Nullable FlowRules rules;
  private long oldestWentMs;
  private long longestPassedMs;
  private final List<EvbufClient> readouts = new ArrayList<>();
  private final List<byte[]> fragments;
  private final List<Event> events = new ArrayList<>();
  private long startMs;
  private double eventsDue;
  private long finished;
  private long unsavedPuts;
  private long putsInDoubt;
  private long longestPutMs;
  private long quickestRefusalMs = Long.MAX_VALUE;
  private long lastAbnormalMs;
  private long lastSavedMs;
  private long busyAfterMs = -1;
  private boolean busy;

  private OverloadModel(long seed, Case load) {
    this.load = load;
    simulation = Models.start(seed, 3, 2, load.shape.settings, load.diskMb);
    for (long run = RUN + 1; run < RUN + load.shape.runs; run++) {
      long number = run;
      simulation.insist(() -> simulation.operator().openRun(number, load.shape.settings));
    }
    timeline = simulation.timeline();
    double[] weights = IntStream.rangeClosed(1, READOUTS).mapToDouble(i -> 1.0 / i / i).toArray();
    double sum = Arrays.stream(weights).sum();
    fragments =
        Arrays.stream(weights)
            .mapToObj(weight -> new byte[(int) (load.shape.eventBytes * weight / sum)])
            .toList();
  }

  public static void main(String[] arguments) {
    List<String> chosen = List.of(arguments).subList(1, arguments.length);
    CASES.forEach(
        (name, load) -> {
          if (chosen.isEmpty() || chosen.contains(name)) {
            long seed = Long.parseLong(arguments[0]);
            System.out.printf("%-10s %s%n", name, run(seed, load));
            System.out.printf("%-10s %s%n", "with room", run(seed, load.withRoom()));
          }
        });
  }

  static Result run(long seed, Case load) {
    return run(seed, load, model -> {});
  }

  /** {@code trouble} is called as the load begins. */
  static Result run(long seed, Case load, Consumer<OverloadModel> trouble) {
    return new OverloadModel(seed, load).play(trouble);
  }

  /** For a case without a fault. */
  void checkFlow() {
    rules = new FlowRules(timeline, simulation.cluster().layout().limits());
    simulation.network().tap(rules);
  }

  private Result play(Consumer<OverloadModel> trouble) {
    start();
    trigger(load.calmEventsPerS(), 1_000);
    int firstEvent = events.size();
    startMs = timeline.nowMs();
    finished = 0;
    trouble.accept(this);
    trigger(load.eventsPerS, load.forMs);
    long endMs = timeline.nowMs();
    long finishedPerS = finished * 1000 / load.forMs;
    List<Event> offered = List.copyOf(events.subList(firstEvent, events.size()));
    trigger(load.calmEventsPerS(), CALM_MS);
    long wholeEvents = offered.stream().filter(Event::isWhole).count();
    long inWhole = offered.stream().filter(Event::isWhole).mapToLong(event -> event.saved).sum();
    long saved = offered.stream().mapToLong(event -> event.saved).sum();
    return new Result(
        wholeEvents * 1000 / (Math.max(endMs, lastSavedMs) - startMs),
        finishedPerS,
        Math.round(1000.0 * inWhole / saved) / 10.0,
        unsavedPuts,
        100.0 * putsInDoubt / offered.stream().mapToLong(event -> event.fragments).sum(),
        longestPutMs,
        quickestRefusalMs,
        Math.max(0, lastAbnormalMs - endMs),
        busyAfterMs,
        rules == null ? Double.NaN : rules.sentOverSaved(),
        longestPassedMs);
  }

  /** The readouts' machines, the heaviest first. */
  List<Host> readoutHosts() {
    // The first client is the operator.
    return simulation.clientHosts().subList(1, 1 + readouts.size());
  }

  private void start() {
    simulation
        .cluster()
        .nodes()
        .forEach(
            node -> {
              node.setCost(new CpuCost(20, load.byteUs));
              node.disk().setSlowestUs(load.slowestSyncMs * 1000);
            });
    for (int i = 0; i < READOUTS * load.shape.runs; i++) {
      readouts.add(simulation.newClient(Role.READOUT).unchecked());
    }
    for (int i = 0; i < WORKERS; i++) {
      simulation
          .newClient(Role.WORKER)
          .unchecked()
          .workAsync(WorkOptions.of(Queue.READY, load.slots), this::filter);
    }
    followBusySignal(simulation.newClient(Role.READOUT).unchecked());
  }

  private void followBusySignal(EvbufClient trigger) {
    var unused =
        trigger
            .awaitBusy(!busy, Duration.ofHours(1))
            .thenAccept(
                signal -> {
                  busy = signal.busy();
                  if (busy && busyAfterMs < 0) {
                    busyAfterMs = timeline.nowMs() - startMs;
                  }
                  followBusySignal(trigger);
                });
  }

  private void trigger(double eventsPerS, int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += STEP_MS) {
      eventsDue += busy && load.obedient ? 0 : eventsPerS * STEP_MS / 1000.0;
      for (; eventsDue >= 1; eventsDue--) {
        Event event = new Event();
        event.madeMs = timeline.nowMs();
        event.fragments -= event.madeMs < deathMs ? 0 : 1;
        int number = events.size();
        eventsByKey.put(keyOf(number, 0), event);
        for (int i = READOUTS - event.fragments; i < READOUTS; i++) {
          int subdetector = i;
          if (lagMs == 0) {
            put(number, event, subdetector);
          } else {
            timeline.afterMs(
                lagMs * (READOUTS - 1 - i) / (READOUTS - 1), () -> put(number, event, subdetector));
          }
        }
        events.add(event);
      }
      timeline.runFor(STEP_MS);
      while (!whole.isEmpty() && whole.element().claimed) {
        whole.remove();
        oldestWentMs = timeline.nowMs();
      }
      oldestWentMs = whole.isEmpty() ? timeline.nowMs() : oldestWentMs;
      longestPassedMs = Math.max(longestPassedMs, timeline.nowMs() - oldestWentMs);
    }
  }

  private Key keyOf(int index, int subdetector) {
    return new Key(
        RUN + index % load.shape.runs, load.shape.number.applyAsLong(index), subdetector);
  }

  private void put(int index, Event event, int subdetector) {
    Key key = keyOf(index, subdetector);
    int client = (int) (key.run() - RUN) * READOUTS + subdetector;
    Program readout = readoutHosts().get(client).program();
    long madeMs = readout.clockMs();
    readouts
        .get(client)
        .put(
            key.run(),
            key.event(),
            subdetector,
            fragments.get(subdetector),
            result -> onResult(event, result, readout.clockMs() - madeMs));
  }

  private CompletableFuture<Verdict> filter(Claim claim) {
    eventsByKey.get(new Key(claim.run(), claim.event(), 0)).claimed = true;
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    finished++;
    if (filterMs == 0) {
      verdict.complete(Verdict.DELETE);
    } else {
      timeline.afterMs(
          simulation.random().between(filterMs / 2, filterMs * 3 / 2),
          () -> verdict.complete(Verdict.DELETE));
    }
    return verdict;
  }

  private void onResult(Event event, PutResult result, long tookMs) {
    long nowMs = timeline.nowMs();
    longestPutMs = Math.max(longestPutMs, nowMs - event.madeMs);
    if (!result.saved()) {
      unsavedPuts++;
      putsInDoubt += result.answer() == Answer.UNKNOWN ? 1 : 0;
      quickestRefusalMs = Math.min(quickestRefusalMs, tookMs);
    } else if (++event.saved == READOUTS) {
      whole.add(event);
      lastSavedMs = event.madeMs < startMs + load.forMs ? nowMs : lastSavedMs;
    }
    if (!result.saved() || nowMs - event.madeMs > NORMAL_MS) {
      lastAbnormalMs = Math.max(lastAbnormalMs, event.madeMs);
    }
  }
}
