package org.evbuf.server.admission;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Refusals;

/** Answers for fragments whose values have stayed with their client. */
final class PutQuestions {
  private final LabelledValues labelled;
  private final Stats stats;
  private final Space space;
  private final Shedder shedder;

  PutQuestions(LabelledValues labelled, Stats stats, Space space, Shedder shedder) {
    this.space = space;
    this.shedder = shedder;
    this.labelled = labelled;
    this.stats = stats;
  }

  void compare(PutQueue queue, Request.Compare request, Consumer<Reply> caller) {
    OwnerState owner = queue.owner;
    RowHolders.seek(owner, request.run(), new FragmentTable(request.table()));
    if (owner.runs.learn(request.run()) == null && !owner.runs.lacksRoomFor(request.run())) {
      caller.accept(PutReplies.unheardOf(request.run()));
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
      Answer settled = PutPlan.settledAnswer(state, request.run(), rows, row);
      if (settled == null) {
        codes[row] = ofUnsettled(queue, request.run(), rows.event(row));
      } else if (settled == Answer.SAVED && !state.isProvenRepeat(request.run(), rows, row)) {
        codes[row] = Reply.Answers.ALIKE;
      } else {
        codes[row] = settled.code();
      }
    }
    state.verifyRepeats(request.run(), rows, codes);
    PutReplies.sendUnstored(owner, codes, caller);
  }

  /**
   * A fragment that would find no room is refused, just as if it had been sent.
   *
   * @param prompt whether the answer is worth a round of heartbeats
   */
  void answerHeld(PutQueue queue, Request.HeldBatch batch, boolean prompt, Consumer<Reply> caller) {
    OwnerState owner = queue.owner;
    FragmentTable rows = batch.rows();
    RowHolders.seek(owner, batch.run(), rows);
    RowHolders holders = RowHolders.of(owner, batch.run(), rows);
    byte[] codes = new byte[rows.count()];
    BitSet toStore = new BitSet(codes.length);
    for (int row = 0; row < codes.length; row++) {
      if (!holders.isHere(row)) {
        codes[row] = holders.code(row);
      } else if (PutPlan.settledAnswer(owner.queries(), batch.run(), rows, row) != null) {
        codes[row] = Reply.Answers.AGAIN;
      } else {
        codes[row] = ofUnsettled(queue, batch.run(), rows.event(row));
        toStore.set(row, codes[row] == Reply.Answers.AGAIN);
      }
    }
    boolean full = refuseWithoutRoom(queue, batch, toStore, codes);
    boolean refuses = false;
    for (int row = 0; row < codes.length; row++) {
      refuses |= codes[row] == Answer.FULL.code();
      if ((codes[row] == Reply.Answers.AGAIN || codes[row] == Reply.Answers.UNRULED)
          && shedder.leavesOut(batch.run(), rows.event(row))) {
        codes[row] = Reply.Answers.LATER;
      }
    }
    Reply answers = new Reply.Answers(codes, full ? 1000 : owner.health().fillPermille(), "");
    Consumer<Boolean> answer =
        stillOwner -> caller.accept(stillOwner ? answers : Refusals.CHANGING_OWNER);
    Leadership<?> leadership = Objects.requireNonNull(owner.replica.leadership());
    if (!refuses) {
      caller.accept(answers);
    } else if (prompt) {
      leadership.confirmRead(answer);
    } else {
      leadership.confirmReadAtNextHeartbeat(answer);
    }
  }

  private boolean refuseWithoutRoom(
      PutQueue queue, Request.HeldBatch batch, BitSet toStore, byte[] codes) {
    RunConfig config = queue.owner.queries().config(batch.run());
    if (config == null || toStore.isEmpty()) {
      return false;
    }
    PutRoom room = new PutRoom(queue, space, config, batch.rows(), toStore::get);
    int[] refused = toStore.stream().filter(room::leavesOut).toArray();
    for (int row : refused) {
      CoverageMark.REFUSED_FULL.reached();
      stats.refusedFragments++;
      codes[row] = Answer.FULL.code();
      room.onRefused(row);
      shedder.onRefused(batch.run(), batch.rows(), row);
    }
    return refused.length > 0;
  }

  private byte ofUnsettled(PutQueue queue, long run, long event) {
    if (!queue.isShed(run, event)) {
      return Reply.Answers.AGAIN;
    }
    stats.refusedFragments++;
    stats.shedFragments++;
    return Answer.FULL.code();
  }
}
