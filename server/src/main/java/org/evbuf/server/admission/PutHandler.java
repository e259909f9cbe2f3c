package org.evbuf.server.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlotFinder;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Offers;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.metrics.LateReadouts;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.replica.GroupCommit;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.scheduler.PutDelay;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.store.CheckedBytes;
import org.evbuf.server.store.Gatherer;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Fingerprinter;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Handles a put whose turn has come, in three steps:
 *
 * <ol>
 *   <li>{@link #decide} answers each fragment that is invalid, known already or without room.
 *   <li>{@link #append} proposes the others as one entry of the group's log.
 *   <li>Once a majority has that on disk, it is applied, and its answers complete the reply.
 * </ol>
 */
public final class PutHandler {
  /**
   * What becomes of a put's new fragments. Those that are known already get their answer anyway.
   */
  enum IfNew {
    STORE,
    /** The client is asked to send them again. */
    RETRY,
    /** They are refused as {@link Answer#FULL}. */
    REFUSE
  }

  static final int NO_ENTRY = -1;

  /** In place of an answer's code: the fragment goes to the log. */
  private static final byte STORE = Byte.MIN_VALUE;

  private final LongSupplier clockMs;
  private final Space space;
  private final RepeatChecker repeats;
  private final GroupCommit groupCommit;
  private final Stats stats;
  private final PutDelay putDelay;
  private final LateReadouts lateReadouts;

  private final FragmentHasher hasher = new FragmentHasher();
  private final LabelledValues labelled = new LabelledValues();

  public PutHandler(
      LongSupplier clockMs,
      Space space,
      Gatherer reader,
      GroupCommit groupCommit,
      Stats stats,
      PutDelay putDelay,
      LateReadouts lateReadouts) {
    this.clockMs = clockMs;
    this.space = space;
    repeats = new RepeatChecker(reader);
    this.groupCommit = groupCommit;
    this.stats = stats;
    this.putDelay = putDelay;
    this.lateReadouts = lateReadouts;
  }

  /** Returns how many bytes of values it appended, or {@link #NO_ENTRY}. */
  int put(ArrivedPut arrived, PutQueue queue, IfNew ifNew, Consumer<Reply> caller) {
    ClientSession session = arrived.session;
    Request.Put put = arrived.request;
    OwnerState owner = queue.owner;
    FragmentTable rows = put.fragments().rows();
    int bytes = put.fragments().values().readableBytes();
    if (rows.count() > Limits.MAX_BATCH_FRAGMENTS || bytes > Limits.MAX_BATCH_BYTES) {
      caller.accept(
          Refusals.invalid(
              "a put holds at most %d fragments and %d bytes"
                  .formatted(Limits.MAX_BATCH_FRAGMENTS, Limits.MAX_BATCH_BYTES)));
      return NO_ENTRY;
    }
    RunConfig config = owner.config(put.run());
    NodeHealth health = owner.health();
    if (config == null && owner.lacksRoomFor(put.run())) {
      refuseAll(owner, put.run(), rows, caller);
      return NO_ENTRY;
    } else if (config == null) {
      caller.accept(unheardOf(put.run()));
      return NO_ENTRY;
    }
    boolean keyLogged = owner.logFingerprintKey();
    long[] fingerprints = fingerprintsOf(put.fragments(), owner.fingerprinter);
    rows = rows.withFingerprints(fingerprints);
    labelled.onPut(put, fingerprints, owner.fingerprinter);
    byte[] codes = new byte[rows.count()];
    PutRoom room = roomFor(queue, health, config, put);
    String problem =
        decide(queue, config, health, room, rows, put.fragments().values(), ifNew, codes);
    NodeHealth writers = room.writers();
    if (writers.shortage().isPresent()) {
      // A client sends a batch again as it was, so one that is too large must go in parts.
      putOffBeyond(writers.entryBytes(), owner.queries(), put, codes);
    }
    Fragments admitted = admitted(put.fragments(), codes);
    // Below 1,000 a refusal would pass for an overload.
    int fillPermille = room.lacksAny() && ifNew == IfNew.STORE ? 1000 : health.fillPermille();
    Reply.Answers answers = new Reply.Answers(codes, fillPermille, problem);
    int admittedBytes = admitted.values().readableBytes();
    int entryBytes = Command.Put.bytesOf(admitted);
    boolean appends =
        entryBytes > 0
            && keyLogged
            && entryBytes <= space.entryRoomBytes()
            && owner.replicasHaveRoom(writers, entryBytes);
    if (!appends) {
      putOffBeyond(0, owner.queries(), put, codes);
    }
    owner.queries().verifyRepeats(put.run(), rows, codes);
    repeats.check(owner.queries(), arrived, rows, codes);
    if (!appends) {
      answerUnstored(owner, codes, answers, caller);
      return NO_ENTRY;
    }
    groupCommit.onPut(session, clockMs.getAsLong());
    append(owner, put.run(), admitted, admitted(fingerprints, codes), answers, caller);
    room.onAppended(admitted.rows());
    double events = (double) admitted.rows().count() / config.settings().subdetectors();
    Room index = Offers.roomToBegin(config.settings()).times(events);
    lateReadouts.onPut(session, put, index.plus(new Room(admittedBytes, 0)), clockMs.getAsLong());
    return admittedBytes;
  }

  private long[] fingerprintsOf(Fragments fragments, Fingerprinter fingerprinter) {
    return fragments.values() instanceof CheckedBytes.Values checked
        ? checked.fingerprints.by(fingerprinter, fragments, hasher)
        : fingerprinter.ofValues(fragments, hasher);
  }

  private static Reply unheardOf(long run) {
    return new Reply.Busy(Answer.NO_MAJORITY, "the group's owner has not heard of run " + run);
  }

  private void refuseAll(OwnerState owner, long run, FragmentTable rows, Consumer<Reply> caller) {
    RowHolders holders = RowHolders.of(owner, run, rows);
    byte[] codes = new byte[rows.count()];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = holders.isHere(row) ? refuseAsFull() : holders.code(row);
    }
    answerUnstored(
        owner, codes, new Reply.Answers(codes, owner.health().fillPermille(), ""), caller);
  }

  /** Asks for the fragments to store again, as far as they don't fit and aren't saved already. */
  private static void putOffBeyond(long roomBytes, Queries state, Request.Put put, byte[] codes) {
    FragmentTable rows = put.fragments().rows();
    long leftBytes = roomBytes;
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] == STORE) {
        leftBytes -= Command.Put.ROW_BYTES + rows.length(row);
        if (leftBytes < 0) {
          boolean saved = state.mends(put.run(), rows, row);
          codes[row] = saved ? Answer.SAVED.code() : Reply.Answers.AGAIN;
        }
      }
    }
  }

  /** {@code answers} has {@link #STORE} for each admitted fragment, until the entry is applied. */
  private void append(
      OwnerState owner,
      long run,
      Fragments admitted,
      long[] fingerprints,
      Reply.Answers answers,
      Consumer<Reply> caller) {
    int admittedBytes = admitted.values().readableBytes();
    long lastEvent = admitted.rows().event(admitted.rows().count() - 1);
    owner.replica.propose(
        Stamped.CODEC,
        owner.stamp(new Command.Put(run, admitted.table(), fingerprints)),
        admitted.values(),
        outcome -> {
          if (outcome instanceof Reply.Answers applied) {
            merge(applied.codes(), answers.codes());
            stats.putFragments += applied.codes().length;
            putDelay.onSaved(applied.codes().length);
            stats.putBytes += admittedBytes;
            owner.holders.onSaved(run, lastEvent);
          }
          caller.accept(outcome instanceof Reply.Answers ? answers : outcome);
        });
  }

  /**
   * False if every fragment is settled, shed or another group's, so that the put can be answered at
   * once.
   */
  boolean needsRoom(PutQueue queue, Request.Put put) {
    Queries state = queue.owner.queries();
    FragmentTable rows = put.fragments().rows();
    RowHolders holders = RowHolders.of(queue.owner, put.run(), rows);
    for (int row = 0; row < rows.count(); row++) {
      if (!holders.isHere(row)) {
        continue;
      }
      Answer settled = settledAnswer(state, put.run(), rows, row);
      if (settled == null
          ? !queue.isShed(put.run(), rows.event(row))
          : settled == Answer.SAVED && state.mends(put.run(), rows, row)) {
        return true;
      }
    }
    return false;
  }

  void compare(PutQueue queue, Request.Compare request, Consumer<Reply> caller) {
    OwnerState owner = queue.owner;
    if (owner.config(request.run()) == null && !owner.lacksRoomFor(request.run())) {
      caller.accept(unheardOf(request.run()));
      return;
    }
    Queries state = owner.queries();
    FragmentTable rows = labelled.rowsOf(request, owner.fingerprinter);
    byte[] codes = new byte[rows.count()];
    RowHolders holders = RowHolders.of(owner, request.run(), rows);
    for (int row = 0; row < codes.length; row++) {
      if (!holders.isHere(row)) {
        codes[row] = holders.code(row);
        continue;
      }
      Answer settled = settledAnswer(state, request.run(), rows, row);
      if (settled == null) {
        codes[row] = queue.isShed(request.run(), rows.event(row)) ? refuse() : Reply.Answers.AGAIN;
      } else if (settled == Answer.SAVED && !state.isProvenRepeat(request.run(), rows, row)) {
        codes[row] = Reply.Answers.ALIKE;
      } else {
        codes[row] = settled.code();
      }
    }
    state.verifyRepeats(request.run(), rows, codes);
    answerUnstored(
        owner, codes, new Reply.Answers(codes, owner.health().fillPermille(), ""), caller);
  }

  void answerHeld(PutQueue queue, Request.HeldBatch batch, Consumer<Reply> caller) {
    OwnerState owner = queue.owner;
    FragmentTable rows = batch.rows();
    RowHolders.seek(owner, batch.run(), rows);
    RowHolders holders = RowHolders.of(owner, batch.run(), rows);
    byte[] codes = new byte[rows.count()];
    for (int row = 0; row < codes.length; row++) {
      if (!holders.isHere(row)) {
        codes[row] = holders.code(row);
      } else if (settledAnswer(owner.queries(), batch.run(), rows, row) != null) {
        codes[row] = Reply.Answers.UNVERIFIED;
      } else {
        codes[row] = queue.isShed(batch.run(), rows.event(row)) ? refuse() : Reply.Answers.AGAIN;
      }
    }
    Reply answers = new Reply.Answers(codes, owner.health().fillPermille(), "");
    Objects.requireNonNull(owner.replica.leadership())
        .confirmReadAtNextHeartbeat(
            stillOwner -> caller.accept(stillOwner ? answers : Refusals.CHANGING_OWNER));
  }

  private static @Nullable Answer settledAnswer(
      Queries state, long run, FragmentTable rows, int row) {
    RunConfig config = state.config(run);
    if (config == null) {
      return null;
    }
    return keyProblem(config, rows.subdetector(row), config.placement().slotOf(rows.event(row)))
            .isEmpty()
        ? state.settledAnswer(run, rows, row)
        : Answer.INVALID;
  }

  private static String keyProblem(RunConfig config, int subdetector, int slot) {
    if (subdetector >= config.settings().subdetectors()) {
      return "run " + config.run() + " has no subdetector " + subdetector;
    }
    return config.mayHoldSlot(slot) ? "" : "the event belongs to another group";
  }

  /**
   * A deposed owner might refuse a fragment that its successor has saved. So a refusal is sent only
   * after a round of heartbeats has confirmed this owner.
   */
  private static void answerUnstored(
      OwnerState owner, byte[] codes, Reply reply, Consumer<Reply> caller) {
    for (byte code : codes) {
      if (code == Reply.Answers.AGAIN || code == Answer.FULL.code()) {
        Objects.requireNonNull(owner.replica.leadership())
            .confirmRead(stillOwner -> caller.accept(stillOwner ? reply : Refusals.CHANGING_OWNER));
        return;
      }
    }
    caller.accept(reply);
  }

  /** Fills in each fragment's code, or {@link #STORE}, and returns why the first invalid one is. */
  private String decide(
      PutQueue queue,
      RunConfig config,
      NodeHealth health,
      PutRoom room,
      FragmentTable rows,
      ByteBuf values,
      IfNew ifNew,
      byte[] codes) {
    Queries state = queue.owner.queries();
    RowHolders holders = RowHolders.of(queue.owner, config.run(), rows);
    SlotFinder slots = new SlotFinder(config.placement());
    String firstProblem = "";
    for (int row = 0, at = values.readerIndex(); row < codes.length; at += rows.length(row++)) {
      String problem = keyProblem(config, rows.subdetector(row), slots.slotOf(rows.event(row)));
      if (problem.isEmpty()
          && !(values instanceof CheckedBytes.Values)
          && hasher.hash(values, at, rows.length(row)) != rows.hash(row)) {
        problem = "the value doesn't match its checksum";
      }
      if (problem.isEmpty() && !holders.isHere(row)) {
        codes[row] = holders.code(row);
        continue;
      }
      Answer answer =
          problem.isEmpty() ? state.settledAnswer(config.run(), rows, row) : Answer.INVALID;
      if (answer == null && room.isGranted(row)) {
        codes[row] = ifNew == IfNew.STORE ? STORE : admit(queue, config, health, rows, row, ifNew);
      } else if (answer == null && (room.has(row) || (room.mustAsk() && ifNew != IfNew.STORE))) {
        codes[row] = admit(queue, config, health, rows, row, ifNew);
      } else if (answer == null) {
        codes[row] = refuseAsFull();
        room.onRefused(row);
      } else {
        boolean mends = answer == Answer.SAVED && state.mends(config.run(), rows, row);
        codes[row] = mends && ifNew == IfNew.STORE && room.has(row) ? STORE : answer.code();
      }
      firstProblem = firstProblem.isEmpty() ? problem : firstProblem;
    }
    return firstProblem;
  }

  /** Null if the group has yet to learn of the run. */
  @Nullable PutRoom roomFor(PutQueue queue, NodeHealth health, Request.Put put) {
    RunConfig config = queue.owner.config(put.run());
    return config == null ? null : roomFor(queue, health, config, put);
  }

  private PutRoom roomFor(PutQueue queue, NodeHealth health, RunConfig config, Request.Put put) {
    FragmentTable rows = put.fragments().rows();
    RowHolders holders = RowHolders.of(queue.owner, put.run(), rows);
    IntPredicate toStore =
        row -> {
          Queries state = queue.owner.queries();
          Answer settled = settledAnswer(state, put.run(), rows, row);
          return holders.isHere(row)
              && (settled == null
                  || (settled == Answer.SAVED && state.mends(put.run(), rows, row)));
        };
    return new PutRoom(queue, health, space, config, put.fragments(), toStore);
  }

  /** The code of a fragment that would be stored, and that there is room for. */
  private byte admit(
      PutQueue queue,
      RunConfig config,
      NodeHealth health,
      FragmentTable rows,
      int row,
      IfNew ifNew) {
    long event = rows.event(row);
    if (ifNew == IfNew.REFUSE || queue.isShed(config.run(), event)) {
      stats.shedFragments++;
      return refuse();
    } else if (ifNew == IfNew.RETRY) {
      return Reply.Answers.AGAIN;
    }
    OwnerState owner = queue.owner;
    boolean begun = owner.queries().begun(config.run(), event);
    return (begun || owner.indexCredit.admit(config, event, health.indexCreditBytes()))
            && owner.shareCredit.admit(config, event, begun, rows.length(row), health.whole())
        ? STORE
        : Reply.Answers.AGAIN;
  }

  private byte refuseAsFull() {
    CoverageMark.REFUSED_FULL.reached();
    return refuse();
  }

  private byte refuse() {
    stats.refusedFragments++;
    return Answer.FULL.code();
  }

  /** The fragments to store. As a rule that is all of them, and nothing is copied. */
  private static Fragments admitted(Fragments all, byte[] codes) {
    int decided = 0;
    for (byte code : codes) {
      decided += code == STORE ? 0 : 1;
    }
    if (decided == 0) {
      return all;
    } else if (decided == codes.length) {
      return Fragments.NONE;
    }
    FragmentTable rows = all.rows();
    ByteBuf table = Unpooled.buffer(0);
    ByteBuf values = Unpooled.buffer(0);
    for (int row = 0, at = all.values().readerIndex();
        row < codes.length;
        at += rows.length(row++)) {
      if (codes[row] == STORE) {
        table.writeBytes(all.table(), row * FragmentTable.ROW_BYTES, FragmentTable.ROW_BYTES);
        values.writeBytes(all.values(), at, rows.length(row));
      }
    }
    return new Fragments(ByteBufUtil.getBytes(table), values);
  }

  private static long[] admitted(long[] all, byte[] codes) {
    long[] some = new long[all.length];
    int count = 0;
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] == STORE) {
        some[count++] = all[row];
      }
    }
    return count == all.length ? some : Arrays.copyOf(some, count);
  }

  private static void merge(byte[] applied, byte[] codes) {
    for (int row = 0, next = 0; row < codes.length; row++) {
      if (codes[row] == STORE) {
        codes[row] = applied[next++];
      }
    }
  }
}
