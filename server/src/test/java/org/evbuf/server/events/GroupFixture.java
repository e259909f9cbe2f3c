package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;

/** One group with an open run of two subdetectors, under an owner that commits at once. */
abstract class GroupFixture {
  static final long RUN = 1;
  static final int FILL_MS = 120_000;
  static final RunSettings SETTINGS =
      RunSettings.of(2).withRangeWidth(64).withIncompleteAfterMs(FILL_MS);

  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);
  private static final int STEP_MS = 25;

  final ArrayDisk disk = new ArrayDisk(new byte[32 * SIZES.segmentBytes()]);
  final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  long localMs = 5_000_000;
  EventMachine machine = new EventMachine(1, store.segments(), () -> localMs);
  Timers timers = new Timers(machine, 1024);
  ClaimSelector selector = new ClaimSelector(machine);
  int leaseMs = 1_000;
  int longestLeaseMs;
  int entries;

  GroupFixture() {
    setConfig(1, false);
  }

  /** Another replica takes over with a copy of the state, and a clock that differs by this much. */
  void changeOwner(long clockDifferenceMs) {
    localMs += clockDifferenceMs;
    EventMachine next = new EventMachine(1, store.segments(), () -> localMs);
    Machines.readRest(Machines.beginCopy(machine, SIZES.chunkBytes()), next);
    Machines.adopt(next, machine);
    assertThat(next.digest()).isEqualTo(machine.digest());
    machine = next;
    timers = new Timers(machine, 1024);
    selector = new ClaimSelector(machine);
  }

  long msUntil(BooleanSupplier condition) {
    long startMs = localMs;
    while (!condition.getAsBoolean() && localMs - startMs < 1_000_000) {
      pass(STEP_MS);
    }
    return localMs - startMs;
  }

  void pass(int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += STEP_MS) {
      localMs += STEP_MS;
      due().forEach(this::propose);
    }
  }

  List<Command> due() {
    return timers.due(Long.MAX_VALUE, 0);
  }

  void fill(long... numbers) {
    for (long number : numbers) {
      put(number, 0);
      put(number, 1);
    }
  }

  /** A put of an empty value. */
  Answer put(long number, int subdetector) {
    return put(number, subdetector, "");
  }

  Answer put(long number, int subdetector, String value) {
    Fragments fragment = fragment(number, subdetector, value);
    int length = fragment.values().readableBytes();
    long position = length == 0 ? 0 : store.keep(fragment.values(), 0, length);
    return answerOf(propose(Machines.putOf(RUN, fragment.table()), position));
  }

  /** A put whose entry reaches this replica without its value. */
  Answer putBare(long number, int subdetector, String value) {
    Command put = Machines.putOf(RUN, fragment(number, subdetector, value).table());
    return answerOf(propose(put, StateMachine.NO_VALUES));
  }

  static Fragments fragment(long number, int subdetector, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(
        table, number, subdetector, bytes.length, FragmentHasher.hash(bytes, 0, bytes.length));
    return new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(bytes));
  }

  List<Long> claim(long worker, int max) {
    return claim(Queue.READY, worker, max);
  }

  List<Long> claim(Queue queue, long worker, int max) {
    return grants(queue, worker, max).stream().map(Grant::event).toList();
  }

  /** Claims the first event of the queue. */
  Grant grant(Queue queue) {
    return grants(queue, 1, 1).get(0);
  }

  private List<Grant> grants(Queue queue, long worker, int max) {
    ClaimSelector.Chosen chosen =
        selector.choose(
            new Request.Claim(
                queue,
                max,
                leaseMs,
                longestLeaseMs,
                worker,
                Selection.NONE,
                Optional.empty(),
                0,
                0,
                true,
                ""),
            store.reader());
    propose(chosen);
    return selector.granted(chosen.claim(), Selection.NONE).grants();
  }

  /** Acts under the event's current token. */
  void act(long number, Action.Kind kind) {
    propose(action(number, kind));
  }

  Answer act(Grant grant, Action.Kind kind) {
    return answerOf(
        propose(new Command.Act(List.of(new Action(kind, RUN, grant.event(), grant.token(), "")))));
  }

  Command action(long number, Action.Kind kind) {
    return new Command.Act(List.of(new Action(kind, RUN, number, event(number).token, "")));
  }

  Event event(long number) {
    return Objects.requireNonNull(machine.index.find(RUN, number));
  }

  Ledger ledger() {
    return machine.queries().ledger(RUN);
  }

  void setConfig(int revision, boolean closed, RunRecord.LeftOut... leftOut) {
    propose(new Command.Configure(config(revision, closed, leftOut)));
  }

  static RunConfig config(int revision, boolean closed, RunRecord.LeftOut... leftOut) {
    return new RunConfig(RUN, SETTINGS, 1, 0, revision, closed, List.of(leftOut));
  }

  void propose(ClaimSelector.Chosen chosen) {
    propose(selector.commandFor(chosen, () -> Stream.of(machine)));
  }

  Reply propose(Command command) {
    return propose(command, 0);
  }

  private Reply propose(Command command, long valuesPosition) {
    entries++;
    return machine.apply(Stamped.CODEC.encode(timers.stamp(command)), valuesPosition);
  }

  private static Answer answerOf(Reply reply) {
    return Answer.of(((Reply.Answers) reply).codes()[0]);
  }
}
