package org.evbuf.server.admission;

import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Queries;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Refusals;

/** Answers for fragments whose values have stayed with their client. */
final class PutQuestions {
  private final LabelledValues labelled;
  private final Stats stats;

  PutQuestions(LabelledValues labelled, Stats stats) {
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

  void answerHeld(PutQueue queue, Request.HeldBatch batch, Consumer<Reply> caller) {
    OwnerState owner = queue.owner;
    FragmentTable rows = batch.rows();
    RowHolders.seek(owner, batch.run(), rows);
    RowHolders holders = RowHolders.of(owner, batch.run(), rows);
    byte[] codes = new byte[rows.count()];
    for (int row = 0; row < codes.length; row++) {
      if (!holders.isHere(row)) {
        codes[row] = holders.code(row);
      } else if (PutPlan.settledAnswer(owner.queries(), batch.run(), rows, row) != null) {
        codes[row] = Reply.Answers.UNVERIFIED;
      } else {
        codes[row] = ofUnsettled(queue, batch.run(), rows.event(row));
      }
    }
    Reply answers = new Reply.Answers(codes, owner.health().fillPermille(), "");
    Objects.requireNonNull(owner.replica.leadership())
        .confirmReadAtNextHeartbeat(
            stillOwner -> caller.accept(stillOwner ? answers : Refusals.CHANGING_OWNER));
  }

  private byte ofUnsettled(PutQueue queue, long run, long event) {
    if (!queue.isShed(run, event)) {
      return Reply.Answers.AGAIN;
    }
    stats.refusedFragments++;
    return Answer.FULL.code();
  }
}
