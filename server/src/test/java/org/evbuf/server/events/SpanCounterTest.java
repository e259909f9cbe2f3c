package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Span ledgers against a plain list of the events, as the group remembers less and less of them.
 */
class SpanCounterTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 4096);
  private static final long RUN = 1;
  private static final int EVENTS = 3000;

  private final Store store =
      new Recovery(new ArrayDisk(new byte[16 << 20]), SIZES).open(1, () -> 0);
  private final EventMachine machine = new EventMachine(1, store.segments(), () -> 0);
  private final Random random = new Random(1);
  private final List<Long> held = new ArrayList<>();
  private final List<Long> finished = new ArrayList<>();
  private long start;
  private long step;

  @ParameterizedTest
  @CsvSource({
    "0, 1, 5, -1",
    "7, 3, 5, -1",
    "-3000, 1, 3, -1",
    "9223372036854774000, 1, 1, -1",
    "0, 99999999, 2, -1",
    "0, 1, 5, 2",
    "7, 3, 5, 0"
  })
  void countsAreExactOrBounded(long start, long step, int slots, int guestSlot) {
    this.start = start;
    this.step = step;
    RunSettings settings = RunSettings.of(2).withRangeWidth(7);
    Optional<Duties> duties =
        Optional.of(new Duties(0, 0, guestSlot, 0, 0, -1, 0)).filter(any -> guestSlot >= 0);
    RunConfig config =
        new RunConfig(
            RUN, settings, slots, slots - 1, 1, false, List.of(), false, duties, Judges.NONE);
    apply(new Command.Configure(config));
    for (int nth = 0; nth < EVENTS; nth++) {
      long event = start + nth * step;
      if (config.mayHold(event)) {
        put(event, 0);
        if (nth > EVENTS / 2 && random.nextInt(20) == 0) {
          held.add(event);
        } else {
          finish(event);
        }
      }
    }
    check(true);
    apply(new Command.Forget(RUN, machine.index.counters.orders * 2 / 3));
    check(true);
    long from = config.placement().ordinalInSlot(finished.get(10));
    apply(
        new Command.MergeFinished(
            RUN,
            List.of(
                new Command.Ordinals(from, config.placement().ordinalInSlot(finished.get(200))))));
    check(step == 1);
    held.forEach(this::finish);
    held.clear();
    apply(
        new Command.Configure(
            new RunConfig(
                RUN, settings, slots, slots - 1, 2, true, List.of(), false, duties, Judges.NONE)));
    apply(new Command.Forget(RUN, Long.MAX_VALUE));
    assertThat(machine.queries().activeRuns()).isEmpty();
    check(step == 1);
  }

  private void check(boolean exact) {
    assertThat(machine.queries().ledger(RUN, 0, -1).finished()).isEqualTo(finished.size());
    for (int round = 0; round < 300; round++) {
      int from = random.nextInt(EVENTS);
      long first = start + from * step;
      long last =
          start
              + random.nextInt(from, Math.min(EVENTS, from + (round % 2 == 0 ? 20 : EVENTS)))
                  * step;
      Predicate<Long> inside = event -> Long.compareUnsigned(event - first, last - first) <= 0;
      SpanLedger ledger = machine.queries().ledger(RUN, first, last);
      assertThat(ledger.filling()).isEqualTo(held.stream().filter(inside).count());
      assertThat(ledger.firstUnfinished()).isEqualTo(held.stream().filter(inside).findFirst());
      assertThat(finished.stream().filter(inside).count())
          .isBetween(ledger.finished(), ledger.finished() + ledger.uncertain());
      assertThat(ledger.uncertain() == 0 || !exact).as("%s is exact", ledger).isTrue();
    }
  }

  private void finish(long event) {
    put(event, 1);
    apply(new Command.Claim(Queue.READY, 1000, 1, List.of(new Command.Key(RUN, event))));
    long token = machine.index.find(RUN, event).token;
    apply(new Command.Act(List.of(new Action(Action.Kind.DELETE, RUN, event, token, ""))));
    finished.add(event);
  }

  private void put(long event, int subdetector) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, event, subdetector, 0, event);
    apply(Machines.putOf(RUN, ByteBufUtil.getBytes(table)));
  }

  private void apply(Command command) {
    machine.apply(Command.CODEC.encode(command), 0);
  }
}
