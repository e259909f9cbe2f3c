package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** Every replica keeps every run there ever was, so each must take little, and be counted. */
class RetiredRunsTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);

  private final ArrayDisk disk = new ArrayDisk(new byte[64 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  private EventMachine machine = new EventMachine(1, store.segments(), () -> 0);

  @Test
  void theyTakeFewBytesAndAnswerAsBefore() {
    long[] runs = new Random(1).longs(0, 1L << 32).distinct().limit(10_000).toArray();
    for (long run : runs) {
      begin(run);
      retire(run);
    }
    long digest = machine.digest();
    machine = Machines.reload(store, disk, save());

    ByteBuf state = Unpooled.buffer();
    Machines.items(machine).forEach(item -> item.write(state));
    assertThat(state.readableBytes()).isLessThan(45 * runs.length);
    assertThat(machine.queries().footprint().heldBytes())
        .isBetween((long) state.readableBytes(), 50L * runs.length);
    assertThat(machine.digest()).isEqualTo(digest);
    for (long run : runs) {
      assertThatItIsRetired(run);
    }
  }

  @Test
  void theOldCopiesOfARunAndItsEventsInACheckpointDoNotBringThemBack() {
    for (long run = 0; run < 300; run++) {
      begin(run);
    }
    save();
    for (long run = 0; run < 300; run += 5) {
      retire(run);
    }
    long digest = machine.digest();
    machine = Machines.reload(store, disk, save());

    assertThat(machine.digest()).isEqualTo(digest);
    assertThat(machine.queries().heldEvents()).isEqualTo(240);
    for (long run = 0; run < 300; run += 5) {
      assertThatItIsRetired(run);
    }
  }

  @Test
  void oneThatAnEarlierFormatSavedByItselfIsKept() {
    begin(5);
    retire(5);
    ByteBuf item = Unpooled.buffer();
    Objects.requireNonNull(machine.index.runs.get(5L)).write(item);
    machine = new EventMachine(1, store.segments(), () -> 0);
    machine.readItem(item);
    machine.loaded();

    machine = Machines.reload(store, disk, save());

    assertThatItIsRetired(5);
  }

  @Test
  void theLeaveOutsThatAnEarlierFormatKeptAreDropped() {
    begin(5);
    retire(5);
    long digest = machine.digest();
    long bytes = machine.snapshotBytes();
    RetiredRuns bucket = machine.index.runs.retired().findFirst().orElseThrow();
    Run old = Objects.requireNonNull(machine.index.runs.get(5L));
    old.setConfig(config(5, true));
    bucket.takeAll();
    bucket.add(5, old.record());

    for (int start = 0; start < 2; start++) {
      machine = Machines.reload(store, disk, save());
      assertThat(machine.digest()).isEqualTo(digest);
      assertThat(machine.snapshotBytes()).isEqualTo(bytes).isLessThan(300);
    }
    assertThatItIsRetired(5);
  }

  @Test
  void runsThatHaveYetToRetireCountToo() {
    for (long run = 0; run < 1_000; run++) {
      begin(run);
    }
    assertThat(machine.queries().footprint().heldBytes()).isGreaterThan(1_000_000);
  }

  private void assertThatItIsRetired(long run) {
    assertThat(machine.queries().config(run)).isEqualTo(config(run, true).withLeftOut(List.of()));
    assertThat(machine.queries().ledger(run).deleted()).isOne();
    assertThat(Machines.put(this::apply, run, eventOf(run), 0)).isEqualTo(Answer.FINISHED);
    assertThat(Machines.put(this::apply, run, eventOf(run) + 1, 0)).isEqualTo(Answer.RUN_CLOSED);
  }

  private void begin(long run) {
    apply(new Command.Configure(config(run, false)));
    Machines.put(this::apply, run, eventOf(run), 0);
  }

  private void retire(long run) {
    Event event = Objects.requireNonNull(machine.index.find(run, eventOf(run)));
    apply(new Command.Claim(Queue.READY, 1000, 1, List.of(event.key())));
    apply(
        new Command.Act(
            List.of(new Action(Action.Kind.DELETE, run, event.number, event.token, ""))));
    apply(new Command.Configure(config(run, true)));
    apply(new Command.Forget(run, Long.MAX_VALUE));
  }

  private static long eventOf(long run) {
    return run % 100_000;
  }

  /** Some have many leave-outs. */
  private static RunConfig config(long run, boolean closed) {
    List<RunRecord.LeftOut> leftOut =
        run % 1000 == 5 ? Collections.nCopies(30, new RunRecord.LeftOut(0, -3, -2)) : List.of();
    return new RunConfig(
        run, RunSettings.of(1).withRangeWidth(64), 1, 0, closed ? 2 : 1, closed, leftOut);
  }

  private List<Extent> save() {
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    return save.extents();
  }

  private Reply apply(Command command) {
    return machine.apply(Stamped.CODEC.encode(Stamped.of(1, command)), 0);
  }
}
