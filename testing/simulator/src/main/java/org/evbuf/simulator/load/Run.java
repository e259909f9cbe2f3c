package org.evbuf.simulator.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.check.Decisions;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;

/** A run as the trigger sees it: which event numbers it uses, and how far it has got. */
final class Run {
  static final String SECOND_STAGE = "second";
  static final List<String> TYPES = List.of("physics", "calib", "rare");

  private static final int MOST_EVENTS = 1 << 16;

  final long number;
  final RunSettings settings;
  final int largestFragmentBytes;

  private final long firstEvent;
  private final long stride;
  private int triggered;

  private Run(
      long number, RunSettings settings, int largestFragmentBytes, long firstEvent, long stride) {
    this.number = number;
    this.settings = settings;
    this.largestFragmentBytes = largestFragmentBytes;
    this.firstEvent = firstEvent;
    this.stride = stride;
  }

  /** Numbers start low, cross the sign bit, or count down from the very last. */
  static Run draw(long number, SeededRandom random) {
    RunSettings settings =
        new RunSettings(
            random.between(1, 4),
            random.oneOf(1, 2, 4, 8, 64),
            random.chance(0.3) ? random.between(200, 3_000) : 0,
            random.between(300, 3_000),
            random.chance(0.5) ? random.between(200, 4_000) : 300_000,
            random.between(3, 5));
    settings =
        settings
            .withRetryWindowGivingWay(settings.retryWindowMs() == 300_000)
            .withMaxFillPercent(random.oneOf(100, 100, 100, 30, 5))
            .withPartialStreams(Decisions.drawPartialStreams(random, settings.subdetectors()))
            .withHeadStartMs(random.oneOf(0, 0, 1_000, 60_000));
    int bytes = random.oneOf(40, 600, 4_000, 7_000);
    long stride = random.oneOf(1, 1, 1, 3, 64, MOST_EVENTS);
    if (random.chance(0.25)) {
      // Bunch crossings or times, with a width that suits them.
      stride = random.oneOf(400, 1 << 30) * (long) random.oneOf(1, 1_000);
      settings = settings.withEventSpacing(stride).withRangeWidth(stride * random.oneOf(0, 2, 8));
    }
    settings = settings.withBlockSize(stride * random.oneOf(0, 0, 5, 16, 100));
    return switch (random.between(0, 3)) {
      case 0 -> new Run(number, settings, bytes, Long.MAX_VALUE - 20, stride);
      case 1 -> new Run(number, settings, bytes, -1, -stride);
      default -> new Run(number, settings, bytes, random.between(0, 3), stride);
    };
  }

  /** Fills the buffer within seconds, and has no timeout for events that lack a fragment. */
  static Run large(long number, SeededRandom random) {
    return new Run(
        number,
        new RunSettings(3, 2, 0, random.between(200, 1_000), 300_000, 3)
            .withRetryWindowGivingWay(true),
        7_000,
        0,
        1);
  }

  /** Its second readout is dead, and nothing but a full buffer or the close ends its events. */
  static Run halfBuilt(long number) {
    return new Run(
        number,
        new RunSettings(2, 1, 0, 1_000, 300_000, 3).withRetryWindowGivingWay(true),
        600,
        0,
        1);
  }

  /** The same run, most often in two stages, and perhaps held or with its claims delayed. */
  Run inStages(SeededRandom random) {
    RunSettings staged =
        settings
            .withStages(random.chance(0.8) ? List.of("first", SECOND_STAGE) : List.of())
            .withClaimAfterMs(random.oneOf(0, 0, 100, 1_000))
            .withHold("", random.chance(0.3));
    return new Run(number, staged, largestFragmentBytes, firstEvent, stride);
  }

  /** The same run with one to three types, of any of its subdetectors. */
  Run withTypes(SeededRandom random) {
    RunSettings typed = settings.withTypes(drawTypes(random, settings.subdetectors()));
    return new Run(number, typed, largestFragmentBytes, firstEvent, stride);
  }

  /** The first has every subdetector. */
  static TriggerTypes drawTypes(SeededRandom random, int subdetectors) {
    List<TriggerType> types = new ArrayList<>();
    for (String name : TYPES.subList(0, random.oneOf(1, 2, 3, 3))) {
      int all = (1 << subdetectors) - 1;
      long bits = types.isEmpty() ? all : random.between(1, all);
      types.add(TriggerType.of(name, BitSet.valueOf(new long[] {bits})));
    }
    return new TriggerTypes(types);
  }

  /** The type that the trigger gave the event. The first is the commonest. */
  static int typeOf(TriggerTypes types, long event) {
    return types.exist()
        ? new SeededRandom(event).spread(1, types.all().size())
        : TriggerTypes.UNTYPED;
  }

  /** Only then can its blocks be closed as it goes, since a close takes in all lower ones. */
  boolean rises() {
    return stride > 0;
  }

  long trigger() {
    return eventAt(triggered++);
  }

  /** A key of an event that has been triggered, or is next. The newest are the likeliest. */
  Key recentKey(SeededRandom random) {
    long event = eventAt(triggered + 1 - random.spread(1, triggered + 1));
    return new Key(number, event, random.between(0, settings.subdetectors() - 1));
  }

  private long eventAt(int position) {
    return firstEvent + stride * position;
  }
}
