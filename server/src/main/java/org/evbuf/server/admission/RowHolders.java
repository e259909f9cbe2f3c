package org.evbuf.server.admission;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.rulings.Holder;

/**
 * Which of a put's fragments this group may store or refuse. The others get an answer that is not
 * final, since the slot's other group may have saved them.
 */
final class RowHolders {
  private static final byte HERE = 0;
  private static final RowHolders ALL_HERE = new RowHolders(new byte[0]);

  /** Empty if all are here. */
  private final byte[] codes;

  private RowHolders(byte[] codes) {
    this.codes = codes;
  }

  static RowHolders of(OwnerState owner, long run, FragmentTable rows) {
    RunConfig config = owner.runs.loggedOrMapped(run);
    if (config == null || !config.judged()) {
      return ALL_HERE;
    }
    Placement placement = config.placement();
    RowHolders holders = ALL_HERE;
    Holder holder = Holder.HERE;
    long lastRange = 0;
    for (int row = 0; row < rows.count(); row++) {
      long range = placement.rangeOf(rows.event(row));
      if (row == 0 || range != lastRange) {
        lastRange = range;
        // Any group may refuse an event that was never meant for it.
        holder =
            config.mayHold(rows.event(row))
                ? owner.holders.holderOf(run, rows.event(row))
                : Holder.HERE;
      }
      // Any group may refuse a subdetector that the run lacks, too.
      if (holder != Holder.HERE && rows.subdetector(row) < config.settings().subdetectors()) {
        holders = holders.codes.length > 0 ? holders : new RowHolders(new byte[rows.count()]);
        holders.codes[row] =
            holder == Holder.ELSEWHERE
                ? Reply.Answers.ELSEWHERE
                : withoutRuling(owner.queries(), run, rows, row);
      }
    }
    return holders;
  }

  /** An event that has begun here needs none. */
  private static byte withoutRuling(Queries state, long run, FragmentTable rows, int row) {
    Answer settled = state.settledAnswer(run, rows, row);
    if (settled == Answer.RUN_CLOSED) {
      return Reply.Answers.CLOSED_HERE;
    } else if (settled == Answer.TOO_LATE) {
      return state.closed(run) ? Reply.Answers.TOO_LATE_HERE : Reply.Answers.UNRULED;
    }
    // An event of a closed block may have begun in the other group.
    return settled == Answer.FINISHED || state.begun(run, rows.event(row))
        ? HERE
        : Reply.Answers.UNRULED;
  }

  boolean isHere(int row) {
    return codes.length == 0 || codes[row] == HERE;
  }

  /** The answer for a fragment that is not here. */
  byte code(int row) {
    return codes[row];
  }

  /** Seeks the rulings that the fragments lack, and says whether any is worth waiting for. */
  static boolean seek(OwnerState owner, long run, FragmentTable rows) {
    byte[] codes = of(owner, run, rows).codes;
    boolean any = false;
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] == Reply.Answers.UNRULED) {
        any |= owner.holders.seek(run, rows.event(row));
      }
    }
    return any;
  }
}
