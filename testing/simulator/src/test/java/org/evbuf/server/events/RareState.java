package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.rulings.Doubts;
import org.evbuf.server.rulings.Rounds;
import org.evbuf.server.rulings.RuledSpan;
import org.evbuf.server.rulings.Ruling;
import org.evbuf.server.rulings.Rulings;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.StoreForms;

/**
 * A group with the items that few of the simulator's seeds have: those of far-apart finished
 * numbers, forgotten blocks, rulings, receipts and a salvage.
 */
public final class RareState {
  public static final int GROUP = 1;

  private static final long SPARSE = 1;
  private static final long BLOCKED = 2;

  public final EventMachine machine = new EventMachine(GROUP, StoreForms.noSegments(), () -> 0);
  private long timeMs;

  public RareState() {
    configure(SPARSE, Blocks.NONE, 1);
    LongStream.range(0, 100).forEach(step -> finish(SPARSE, step << 40));
    apply(new Command.Forget(SPARSE, Long.MAX_VALUE));
    apply(merge(90, 95));

    configure(BLOCKED, new Blocks(10, 0), 1);
    LongStream.of(1, 31, 41, 91).forEach(event -> finish(BLOCKED, event));
    configure(BLOCKED, new Blocks(10, 9), 2);
    apply(new Command.FinishStretches(BLOCKED, List.of(new DoneBlocks.Stretch(3, 5))));
    apply(new Command.ForgetLedgers(BLOCKED, 9, Long.MAX_VALUE));

    put(SPARSE, 5);
    apply(
        new Command.Rule(
            new Rulings.Slot(SPARSE, 3), new RuledSpan(new Rounds(4, 9), Ruling.AWAY)));
    apply(new Command.Doubt(new Doubts.Listing(2, List.of(SPARSE))));
    apply(new Command.Mark(new Command.MarkSpan(SPARSE, 5, 5), 77, Incomplete.MARKED));

    machine.lastSalvage().begin(GROUP, List.of(7L, 8L), ClusterMap.NONE, 1_000);
  }

  public Stream<byte[]> nextEntries() {
    return Stream.of(
            merge(70, 80),
            new Command.FinishStretches(BLOCKED, List.of(new DoneBlocks.Stretch(0, 3))),
            new Command.ForgetLedgers(BLOCKED, 9, Long.MAX_VALUE),
            new Command.EndSalvage())
        .map(this::entryOf);
  }

  private static Command merge(long firstStep, long lastStep) {
    return new Command.MergeFinished(
        SPARSE, List.of(new Command.Ordinals(firstStep << 40, lastStep << 40)));
  }

  private void configure(long run, Blocks blocks, int revision) {
    RunSettings settings = RunSettings.of(2).withRangeWidth(64).withBlocks(blocks);
    apply(new Command.Configure(new RunConfig(run, settings, 1, 0, revision, false, List.of())));
  }

  /** One of its two fragments. */
  private void put(long run, long event) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, event, 0, 0, event);
    apply(new Command.Put(run, ByteBufUtil.getBytes(table), new long[] {~event}));
  }

  private void finish(long run, long event) {
    put(run, event);
    apply(new Command.MarkSpan(run, event, event));
    apply(new Command.Claim(Queue.READY, 1_000, 1, List.of(new Command.Key(run, event)), ""));
    long token = Objects.requireNonNull(machine.index.find(run, event)).token;
    apply(new Command.Act(List.of(new Action(Action.Kind.DELETE, run, event, token, ""))));
  }

  private void apply(Command command) {
    machine.apply(entryOf(command), StateMachine.NO_VALUES);
  }

  private byte[] entryOf(Command command) {
    return Stamped.CODEC.encode(new Stamped(Release.OWN.highestLevel(), ++timeMs, command));
  }
}
