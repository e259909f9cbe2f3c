package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group's state, saved and loaded without the rest of a node. */
class CheckpointTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);
  private static final int SUBDETECTORS = 2;
  private static final long RUN = 1;

  private final ArrayDisk disk = new ArrayDisk(new byte[32 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  private final Random random = new Random(1);
  private long timeMs;
  private EventMachine machine = new EventMachine(1, store.segments(), () -> 0);

  CheckpointTest() {
    apply(
        new Command.Configure(
            new RunConfig(
                RUN, RunSettings.of(SUBDETECTORS).withRangeWidth(64), 1, 0, 1, false, List.of())));
  }

  @Test
  void aSaveShowsItsCutWhateverChangesWhileItIsWritten() {
    long[] numbers = random.longs(3000).toArray();
    for (int round = 0; round < 60; round++) {
      List<String> atCut = itemsOf(machine);
      IncrementalSnapshot.Save save = machine.snapshot().cut(store);
      for (int changes = 0; changes < 400 || !save.done(); changes++) {
        change(numbers[50 * round + random.nextInt(50)]);
        save.write(random.nextInt(8) == 0 ? 1 : 0);
      }
      assertThat(itemsOf(load(save.extents()))).isEqualTo(atCut);
    }
    assertThat(machine.index.runs.get(RUN).own.finished.events()).isGreaterThan(1000);
  }

  @Test
  void copiesShowTheirOwnInstantsWhateverIsChangedOrSavedMeanwhile() {
    record Begun(IncrementalSnapshot.Copy copy, EventMachine into, List<String> atStart) {}
    long[] numbers = random.longs(2000).toArray();
    List<Begun> copies = new ArrayList<>();
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    int compared = 0;
    for (int step = 0; step < 16_000; step++) {
      change(numbers[step / 400 * 50 + random.nextInt(50)]);
      if (save.done() && random.nextInt(300) == 0) {
        if (random.nextInt(4) == 0) {
          machine.snapshot().vacateAll();
        }
        save = machine.snapshot().cut(store);
      }
      save.write(random.nextInt(2));
      if (copies.size() < 3 && random.nextInt(200) == 0) {
        EventMachine into = new EventMachine(1, store.segments(), () -> 0);
        copies.add(new Begun(Machines.beginCopy(machine, 256), into, itemsOf(machine)));
      }
      for (Begun each : List.copyOf(copies)) {
        if (!each.copy.hasNext()) {
          each.copy.close();
          copies.remove(each);
          assertThat(itemsOf(each.into)).isEqualTo(each.atStart);
          compared++;
        } else if (random.nextInt(3) == 0) {
          Machines.readPiece(each.copy.next(), each.into);
        }
      }
    }
    assertThat(compared).isGreaterThan(20);
  }

  @Test
  void aSaveOfEverythingShowsItsCutToo() {
    for (int round = 0; round < 10; round++) {
      machine.snapshot().vacateAll();
      change(round);
      List<String> atCut = itemsOf(machine);
      IncrementalSnapshot.Save save = machine.snapshot().cut(store);
      for (int changes = 0; changes < 400 || !save.done(); changes++) {
        change(random.nextInt(100 * (round + 1)));
        save.write(random.nextInt(2));
      }
      assertThat(itemsOf(load(save.extents()))).isEqualTo(atCut);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5000, 100_000, 1L << 32, -0x61c8_8646_80b5_83ebL})
  void finishedEventsStayFinishedAndTakeFewBytesHoweverTheyAreNumbered(long step) {
    int events = 10_000;
    for (long nth = 0; nth < events; nth++) {
      put(2 * nth * step, 0);
      put(2 * nth * step, 1);
      claim(Queue.READY);
      act(Action.Kind.DELETE);
    }
    apply(new Command.Forget(RUN, Long.MAX_VALUE));
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    machine = load(save.extents());
    assertThat(machine.queries().footprint().heldBytes()).isLessThan(15L * events);
    assertThat(LongStream.range(0, 2L * events).mapToObj(nth -> put(nth * step, 0)))
        .isEqualTo(
            LongStream.range(0, 2L * events)
                .mapToObj(nth -> nth % 2 == 0 ? Answer.FINISHED : Answer.SAVED)
                .toList());
  }

  @Test
  void aRestartBuildsNoCopyOfAnEventThatHasChangedOrBeenForgotten() {
    for (int event = 0; event < 900; event++) {
      put(event, 0);
    }
    machine.snapshot().cut(store).write(Long.MAX_VALUE);
    for (int event = 0; event < 900; event += 3) {
      put(event, 1);
      claim(Queue.READY);
      act(Action.Kind.DELETE);
      if (event < 450) {
        apply(new Command.Forget(RUN, Long.MAX_VALUE));
      }
    }
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);

    List<Item> built = new ArrayList<>();
    EventMachine loaded = Machines.reload(store, disk, save.extents(), built::add);

    assertThat(itemsOf(loaded)).isEqualTo(itemsOf(machine));
    assertThat(built.stream().filter(Event.class::isInstance).count()).isEqualTo(750);
  }

  @Test
  void noEventOutgrowsWhatIsSetAsideForIt() {
    put(0, 0);
    put(0, 1);
    Event event = machine.index.find(RUN, 0);
    long paidBytes = event.reservedBytes();
    for (int worker = 0; worker < 20; worker++) {
      event.failures = event.failures.plus(worker, 1, false);
    }
    event.stream = "s".repeat(64);
    assertThat(new Action(Action.Kind.KEEP, RUN, 0, 1, event.stream + "s").problem(new byte[0]))
        .isNotEmpty();

    assertThat(event.reservedBytes()).isEqualTo(paidBytes);
    assertThat(writtenBytes(event)).isLessThanOrEqualTo(paidBytes);
    claim(Queue.READY);
    act(Action.Kind.DELETE);
    assertThat(writtenBytes(event)).isEqualTo(event.reservedBytes());
  }

  private static long writtenBytes(Item item) {
    ByteBuf out = Unpooled.buffer();
    item.write(out);
    return out.readableBytes();
  }

  private void change(long event) {
    long order = machine.index.counters.orders - random.nextInt(60);
    switch (random.nextInt(12)) {
      case 0, 1 -> claim(Queue.READY);
      case 2 -> claim(Queue.KEPT);
      case 3, 4 -> act(Action.Kind.values()[random.nextInt(Action.Kind.values().length)]);
      case 5 -> act(Action.Kind.DELETE);
      case 6 -> expire();
      case 7 -> apply(new Command.MarkOldest(RUN, order, Incomplete.TIMED_OUT));
      case 8 -> apply(new Command.Forget(RUN, order));
      default -> put(event, random.nextInt(SUBDETECTORS));
    }
  }

  private Answer put(long event, int subdetector) {
    return Machines.put(this::apply, RUN, event, subdetector);
  }

  private void claim(Queue queue) {
    Event first = machine.index.waitingIn(queue).first(Optional.empty());
    if (first != null) {
      apply(new Command.Claim(queue, 1000, random.nextInt(9), List.of(first.key())));
    }
  }

  private void act(Action.Kind kind) {
    Event event = machine.index.leased.last;
    if (event != null) {
      Action action = new Action(kind, RUN, event.number, event.token, "muons,HLT.Mu20");
      byte[] result = new byte[kind == Action.Kind.KEEP ? Math.floorMod(event.number, 3) * 50 : 0];
      Arrays.fill(result, (byte) event.token);
      apply(new Command.ActWithResults(List.of(action), List.of(result)));
    }
  }

  private void expire() {
    Event event = machine.index.leased.last;
    if (event != null) {
      apply(
          new Command.Expire(List.of(new Command.Lease(event.key(), event.token, event.renewals))));
    }
  }

  private Reply apply(Command command) {
    return machine.apply(Stamped.CODEC.encode(Stamped.of(timeMs += 7, command)), 0);
  }

  private EventMachine load(List<Extent> extents) {
    return Machines.reload(store, disk, extents);
  }

  private static List<String> itemsOf(EventMachine state) {
    return Machines.encoded(Machines.items(state));
  }
}
