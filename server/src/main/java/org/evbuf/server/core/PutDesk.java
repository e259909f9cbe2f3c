package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunTerms;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;

/**
 * Handles a put whose turn has come: answers what it can from the applied state, refuses what has
 * no room, and appends the rest.
 */
final class PutDesk {
  /** In place of an answer's code: the fragment goes to the log. */
  static final byte STORE = Byte.MIN_VALUE;

  private final Shared node;

  private final FragmentHasher hasher = new FragmentHasher();

  PutDesk(Shared node) {
    this.node = node;
  }

  /**
   * Returns how many bytes of values it appended, or -1 if it made no entry.
   *
   * @param ifNew {@link #STORE}, or the refusal for the fragments that would have been stored
   */
  int put(Session session, PutQueue queue, Request.Put put, byte ifNew, Consumer<Reply> caller) {
    Office office = queue.office;
    FragmentTable rows = put.fragments().rows();
    int bytes = put.fragments().values().readableBytes();
    if (rows.count() > Limits.MAX_BATCH_FRAGMENTS || bytes > Limits.MAX_BATCH_BYTES) {
      caller.accept(
          Refusals.invalid(
              "a put holds at most %d fragments and %d bytes"
                  .formatted(Limits.MAX_BATCH_FRAGMENTS, Limits.MAX_BATCH_BYTES)));
      return -1;
    }
    RunTerms terms = office.terms(put.run());
    if (terms == null) {
      caller.accept(
          new Reply.Busy(
              Answer.NO_MAJORITY, "the group's owner has not heard of run " + put.run()));
      return -1;
    }
    Vitals vitals = office.vitals();
    byte[] codes = new byte[rows.count()];
    String problem = decide(queue, terms, vitals, put.fragments(), ifNew, codes);
    Fragments admitted = admitted(put.fragments(), codes);
    Reply answers = new Reply.Answers(codes, vitals.fillPermille(), problem);
    int admittedBytes = admitted.values().readableBytes();
    int entryBytes = admitted.table().length + admittedBytes;
    if (entryBytes == 0
        || entryBytes > node.space().headroomBytes()
        || !office.replicasHaveRoom(vitals, entryBytes)) {
      for (int row = 0; row < codes.length; row++) {
        codes[row] = codes[row] == STORE ? Reply.Answers.AGAIN : codes[row];
      }
      answerUnstored(office, codes, answers, caller);
      return -1;
    }
    node.pacer().onPut(session, node.nowMs());
    office.replica.propose(
        Stamped.CODEC,
        office.timers.stamp(new Command.Put(put.run(), admitted.table())),
        admitted.values(),
        outcome -> {
          if (outcome instanceof Reply.Answers applied) {
            merge(applied.codes(), codes);
            node.stats().putFragments += applied.codes().length;
            node.stats().putBytes += admittedBytes;
          }
          caller.accept(outcome instanceof Reply.Answers ? answers : outcome);
        });
    return admittedBytes;
  }

  /** False if every fragment is settled or shed, so that the put can be answered at once. */
  boolean needsRoom(PutQueue queue, Request.Put put) {
    Queries state = queue.office.queries();
    FragmentTable rows = put.fragments().rows();
    for (int row = 0; row < rows.count(); row++) {
      if (settledAnswer(state, put.run(), rows, row) == null
          && !queue.isShed(put.run(), rows.event(row))) {
        return true;
      }
    }
    return false;
  }

  void compare(PutQueue queue, Request.Compare request, Consumer<Reply> caller) {
    Office office = queue.office;
    Queries state = office.queries();
    FragmentTable rows = new FragmentTable(request.table());
    byte[] codes = new byte[rows.count()];
    for (int row = 0; row < codes.length; row++) {
      Answer settled = settledAnswer(state, request.run(), rows, row);
      codes[row] =
          settled != null
              ? settled.code()
              : queue.isShed(request.run(), rows.event(row)) ? refuse() : Reply.Answers.AGAIN;
    }
    answerUnstored(
        office, codes, new Reply.Answers(codes, office.vitals().fillPermille(), ""), caller);
  }

  private static @Nullable Answer settledAnswer(
      Queries state, long run, FragmentTable rows, int row) {
    RunTerms terms = state.terms(run);
    if (terms == null) {
      return null;
    }
    return keyProblem(terms, terms.placement(), rows, row).isEmpty()
        ? state.settledAnswer(run, rows, row)
        : Answer.INVALID;
  }

  private static String keyProblem(
      RunTerms terms, Placement placement, FragmentTable rows, int row) {
    if (rows.subdetector(row) >= terms.settings().subdetectors()) {
      return "run " + terms.run() + " has no subdetector " + rows.subdetector(row);
    }
    return placement.seatOf(rows.event(row)) == terms.seat()
        ? ""
        : "the event belongs to another group";
  }

  /**
   * Only the present owner knows that a fragment isn't saved, so a refusal waits for proof of that.
   */
  private static void answerUnstored(
      Office office, byte[] codes, Reply reply, Consumer<Reply> caller) {
    for (byte code : codes) {
      if (code == Reply.Answers.AGAIN || code == Answer.FULL.code()) {
        Objects.requireNonNull(office.replica.raft.leadership())
            .confirmRead(stillOwner -> caller.accept(stillOwner ? reply : Refusals.CHANGING_OWNER));
        return;
      }
    }
    caller.accept(reply);
  }

  /** Fills in each fragment's code, or {@link #STORE}, and returns why the first invalid one is. */
  private String decide(
      PutQueue queue,
      RunTerms terms,
      Vitals vitals,
      Fragments fragments,
      byte ifNew,
      byte[] codes) {
    Queries state = queue.office.queries();
    FragmentTable rows = fragments.rows();
    Placement placement = terms.placement();
    String firstProblem = "";
    for (int row = 0, at = fragments.values().readerIndex();
        row < codes.length;
        at += rows.length(row++)) {
      String problem = keyProblem(terms, placement, rows, row);
      if (problem.isEmpty()
          && hasher.hash(fragments.values(), at, rows.length(row)) != rows.hash(row)) {
        problem = "the value doesn't match its checksum";
      }
      Answer answer =
          problem.isEmpty() ? state.settledAnswer(terms.run(), rows, row) : Answer.INVALID;
      codes[row] =
          answer != null ? answer.code() : admit(queue, terms, vitals, rows.event(row), ifNew);
      firstProblem = firstProblem.isEmpty() ? problem : firstProblem;
    }
    return firstProblem;
  }

  /** The code of a fragment that would be stored, going by the room for it. */
  private byte admit(PutQueue queue, RunTerms terms, Vitals vitals, long event, byte ifNew) {
    boolean begun = queue.office.queries().begun(terms.run(), event);
    if (vitals.intake() == Vitals.Intake.NONE
        || (vitals.intake() == Vitals.Intake.BEGUN_EVENTS && !begun)) {
      Rare.REFUSED_FULL.reached();
      return refuse();
    } else if (ifNew == Answer.FULL.code() || queue.isShed(terms.run(), event)) {
      return refuse();
    } else if (ifNew != STORE || begun) {
      return ifNew;
    }
    return queue.office.beginnings.admit(terms, event, vitals.indexCreditBytes())
        ? STORE
        : Reply.Answers.AGAIN;
  }

  private byte refuse() {
    node.stats().refusedFragments++;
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

  private static void merge(byte[] applied, byte[] codes) {
    for (int row = 0, next = 0; row < codes.length; row++) {
      if (codes[row] == STORE) {
        codes[row] = applied[next++];
      }
    }
  }
}
