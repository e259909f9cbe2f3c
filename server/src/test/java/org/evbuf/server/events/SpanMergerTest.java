package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group finishes far more events than it has the memory to remember one by one. */
@Tag("slow")
class SpanMergerTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 4096);
  private static final long RUN = 1;
  private static final int EVENTS = 60_000;
  private static final long FAR = 1L << 32;
  private static final long CAP_BYTES = 256 << 10;

  private final ArrayDisk disk = new ArrayDisk(new byte[16 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  private final EventMachine machine = new EventMachine(1, store.segments(), () -> 0);
  private final Random random = new Random(1);
  private int fillPermille = 800;

  SpanMergerTest() {
    apply(
        new Command.Configure(
            new RunConfig(RUN, RunSettings.of(2).withRangeWidth(64), 1, 0, 1, false, List.of())));
  }

  @ParameterizedTest
  @ValueSource(longs = {4000, 100_000, -FAR, 1L << 48})
  void memoryIsBoundedAndFinishedEventsNeverBeginAgain(long step) {
    finish(nth -> (nth + 1) * step);
    assertThat(machine.queries().footprint().heldBytes()).isLessThanOrEqualTo(CAP_BYTES);
    assertThat(LongStream.rangeClosed(1, EVENTS).map(nth -> nth * step))
        .allMatch(event -> Set.of(Answer.FINISHED, Answer.TOO_LATE).contains(put(event, 0)));
    assertThat(put((EVENTS - 500) * step, 0)).as("a recent event").isEqualTo(Answer.FINISHED);
    assertThat(put((EVENTS + 1) * step, 0)).as("the next event").isEqualTo(Answer.SAVED);
    assertThat(put((EVENTS - 500) * step + 1, 0)).as("a late event").isEqualTo(Answer.SAVED);
  }

  @Test
  void liveEventsAreExemptAlsoAfterARestart() {
    List<Long> live = LongStream.range(1, 6).map(nth -> nth * 5000 * FAR + 1).boxed().toList();
    live.forEach(event -> put(event, 0));
    finish(nth -> nth * FAR);
    assertThat(put(3000 * FAR + 1, 0)).as("one that never came").isEqualTo(Answer.TOO_LATE);
    assertThat(saveAndLoad().queries().heldEvents()).isEqualTo(live.size());
    assertThat(live).allMatch(event -> put(event, 1) == Answer.SAVED);
  }

  @Test
  void anEventThatBeginsWhileAMergeIsOnItsWayIsExempt() {
    LongStream.range(0, 40_000).forEach(nth -> finishOne(nth * FAR));
    apply(new Command.Forget(RUN, Long.MAX_VALUE));
    List<Command> merges = due();
    assertThat(merges).isNotEmpty();
    LongStream.range(0, 40_000).forEach(nth -> put(nth * FAR + 1, 0));
    merges.forEach(this::apply);
    assertThat(saveAndLoad().queries().heldEvents()).isEqualTo(40_000);
  }

  @Test
  void strayNumbersAheadOfTheRunShutNothingOut() {
    random.longs(1000, 0, 1L << 56).forEach(this::finishOne);
    finish(nth -> nth * FAR);
    assertThat(machine.queries().footprint().heldBytes()).isLessThanOrEqualTo(CAP_BYTES);
  }

  /** The events that stay leave little else to merge than the way from one series to the next. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void seriesThatHaveRestedGoOn(int seed) {
    random.setSeed(seed);
    int series = new int[] {1, 12, 300}[seed % 3];
    long[] steps = {1, 10_000, FAR};
    List<Long> next = new ArrayList<>();
    for (long type = 0; type < series; type++) {
      long step = steps[random.nextInt(steps.length)];
      long event = type << 52;
      for (int left = random.nextInt(20_000 / series); left > 0; left--, event += step) {
        finishOne(event);
      }
      next.addAll(List.of(event, event + 1_000 * step, event + (1L << 50)));
    }
    long step = steps[1 + seed % 2];
    for (long nth = 0; seed > 6 && nth < EVENTS; nth += 100) {
      put((1L << 62) + nth * step + 1, 0);
    }

    finish(nth -> (1L << 62) + nth * step);

    assertThat(next).allMatch(event -> put(event, 0) == Answer.SAVED);
  }

  @Test
  void aDenseSeriesGoesOnThoughAllItsRoomIsLessThanTheRunsUsualGap() {
    LongStream.range(0, 200).forEach(nth -> finishOne((1L << 60) + nth * FAR));
    for (long type = 0; type < 100; type++) {
      LongStream.range(type << 22, (type << 22) + 150).forEach(this::finishOne);
    }

    finish(nth -> (nth + 1) * FAR);

    assertThat(LongStream.range(0, 100))
        .allMatch(type -> put((type << 22) + 150, 0) == Answer.SAVED);
  }

  @Test
  void memoryIsBoundedForRandomArrivalsInBursts() {
    finish(nth -> nth / 1_000 * (FAR << 20) + nth * FAR + random.nextLong(FAR));
    assertThat(machine.queries().footprint().heldBytes()).isLessThanOrEqualTo(CAP_BYTES);
  }

  @Test
  void numbersInNoOrderShutNothingOut() {
    finish(nth -> random.nextLong());
  }

  @Test
  void whileThereIsRoomAnEventMayComeHoweverLate() {
    fillPermille = 700;
    finish(nth -> nth * FAR);
    assertThat(LongStream.range(0, 1000).mapToObj(nth -> put(nth * FAR + 1, 0)).distinct())
        .containsOnly(Answer.SAVED);
  }

  @Test
  void anEventThatNeverCameIsNotCalledFinished() {
    finish(nth -> nth * FAR);
    assertThat(LongStream.range(0, 1000).mapToObj(nth -> put(nth * FAR + 1, 0)).distinct())
        .doesNotContain(Answer.FINISHED)
        .contains(Answer.TOO_LATE);
  }

  @Test
  void numbersInNoOrderTakeUpTo14BytesEach() {
    finish(nth -> random.nextLong());
    assertThat(machine.queries().footprint().heldBytes()).isBetween(CAP_BYTES, 14L * EVENTS);
  }

  @Test
  void aLoadedStateIsTheSavedOneWhateverOldCopiesItsCheckpointHolds() {
    for (int round = 0; round < 40; round++) {
      for (int nth = 0; nth < 1000; nth++) {
        finishOne((1000L * round + random.nextInt(3000)) * FAR + 1000L * round + nth);
      }
      runTimers();
      EventMachine loaded = saveAndLoad();
      assertThat(loaded.digest()).isEqualTo(machine.digest());
      assertThat(blocksOf(loaded)).isEqualTo(blocksOf(machine));
    }
    assertThat(machine.queries().footprint().heldBytes()).isLessThanOrEqualTo(CAP_BYTES);
  }

  private void finish(LongUnaryOperator numbers) {
    for (int nth = 0; nth < EVENTS; nth++) {
      finishOne(numbers.applyAsLong(nth));
      if (nth % 500 == 499) {
        runTimers();
      }
    }
  }

  private void finishOne(long event) {
    assertSame(Answer.SAVED, put(event, 0));
    put(event, 1);
    apply(new Command.Claim(Queue.READY, 1000, 1, List.of(new Command.Key(RUN, event))));
    long token = machine.index.find(RUN, event).token;
    apply(new Command.Act(List.of(new Action(Action.Kind.DELETE, RUN, event, token, ""))));
  }

  private void runTimers() {
    for (List<Command> commands = due(); !commands.isEmpty(); commands = due()) {
      commands.forEach(this::apply);
    }
  }

  /** What the owner proposes once every retry window has ended. */
  private List<Command> due() {
    List<Command> commands = new ArrayList<>();
    RetryWindow window = new RetryWindow(machine.index, 2048);
    window.addDue(Integer.MAX_VALUE, 1 << 20, commands);
    window.addMerges(fillPermille, commands);
    return commands;
  }

  private Answer put(long event, int subdetector) {
    return Machines.put(this::apply, RUN, event, subdetector);
  }

  private Reply apply(Command command) {
    return machine.apply(Command.CODEC.encode(command), 0);
  }

  private EventMachine saveAndLoad() {
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    return Machines.reload(store, disk, save.extents());
  }

  private static List<String> blocksOf(EventMachine state) {
    return Machines.encoded(state.index.runs.get(RUN).own.finished.blocks());
  }
}
